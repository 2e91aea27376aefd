# shared-cache-keeps-revoked-after-gap

- **Found by:** an independent tester
- **How it showed:** A file that was revoked in a burst, while the agent's link was down, stayed in the shared cache.
- **Cause:** A gap in the records was read as no doubts.
- **Fix:** After a gap the agent waits a random part of a beat, and asks about every file in the folder. That task is also started again if it fails.
- **Cost:** A proof for each cached file, after each gap. Not measured.
- **Test:** tests/client/test_shared_cache.py::test_an_agent_erases_what_was_revoked_in_a_burst_that_it_missed
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
