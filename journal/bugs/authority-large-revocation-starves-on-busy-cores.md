# authority-large-revocation-starves-on-busy-cores

- **Found by:** an independent tester
- **How it showed:** On a crowded core, 4,999 targets were revoked in 29 s, and a command with 5,000 gave up each time for lack of progress.
- **Cause:** From 5,000 targets on, a process with a low priority reads them first, and the writer heard nothing until its first answer.
- **Fix:** The writer hears of progress while that process runs. One that has not computed for 15 s is killed, and the ordinary rules do its work.
- **Test:** tests/node/test_background_processes.py::test_a_survey_is_waited_for_as_long_as_it_computes
- **Cost:** None known.
