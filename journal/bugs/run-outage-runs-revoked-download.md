# run-outage-runs-revoked-download

- **Found by:** an independent tester
- **How it showed:** A machine that had lost its mirrors downloaded revoked bytes and ran them, with exit 0.
- **Cause:** Without a verdict, a download counted as the command's own work.
- **Fix:** It is kept and noted, and is refused as stale where it is started, sourced or unpacked. See [the gate's third answer](../the-gates-third-answer.md), which says what counts as a download and what is left.
- **Test:** tests/installers/test_not_known.py::test_in_an_outage_downloads_are_kept_and_read_but_do_not_run
- **Cost:** In an outage, a downloaded archive of data cannot be unpacked either.
- **Status:** Only narrowed. [Still open](../open/run-outage-runs-revoked-download.md): `eval` of a script without `#!`, and what other downloaders fetch around the proxy.
