# authority-resume-leaves-change-half-done

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After `resume`, a token had no file, and a replaced replica and a removed mirror ran on.
- **Cause:** Those steps were in the commands.
- **Fix:** The file is written first, and ending a change stops and starts the nodes. See [The operator's folder](../the-operators-folder.md).
- **Test:** `tests/cluster/test_folder.py::test_resume_also_writes_files_and_starts_and_stops_nodes`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
