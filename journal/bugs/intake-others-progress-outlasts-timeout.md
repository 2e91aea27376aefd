# intake-others-progress-outlasts-timeout

- **Found by:** an independent tester of the core
- **How it showed:** `keel fetch --timeout 4` of a file whose upstream hung waited 81 s while intake worked for others, and 5 s otherwise.
- **Cause:** Intake reported the whole node's progress to every waiting client.
- **Fix:** Others' progress counts only for a target that has no upstream request of its own under way. It now takes 5 s in both cases. See [Commands that others' work overtakes](../overtaken-commands.md).
- **Test:** `tests/intake/test_own_progress.py::test_a_silent_download_times_out_while_anothers_page_keeps_coming`
- **Cost:** A client of a busy node no longer waits beyond its timeout for intake's later attempts, as was already so at an idle node. Speed was not measured.
- **Attempt to break it:** an independent tester ran `keel fetch --timeout 4` on a real cluster, while another client's page kept coming.
  Two clients of one silent page were refused after 7 s. These succeeded: two clients of one page that took 15 s to arrive, a page that began after 2 s,
  a rate limit of 10 s, 34 slow pages at once, and a fetch that waited 16 s behind those. Slow files and advisory feeds were only read. Nothing was found.
