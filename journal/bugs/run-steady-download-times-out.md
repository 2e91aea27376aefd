# run-steady-download-times-out

- **Found by:** an independent tester.
- **How it showed:** `curl --speed-time` and Python's `timeout=` failed for a slow archive.
- **Cause:** The proxy sent nothing until it had all.
- **Fix:** curl and wget get it as it comes, and the gate judges it. Other programs get single bytes while it is held. See [the design](../streamed-downloads.md#when-the-proxy-leaves-it-to-the-gate).
- **Test:** tests/installers/test_other_traffic.py::test_a_program_gets_bytes_of_an_archive_before_it_is_whole
- **Cost:** A stopped archive that takes over a second is refused by a reset, and no longer by a 403.
- **Status:** Only narrowed. [Still open](../open/run-steady-download-times-out.md): other programs that demand a minimum speed give up.
