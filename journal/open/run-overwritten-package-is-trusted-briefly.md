# run-overwritten-package-is-trusted-briefly

- **Found by:** an independent tester. fe2154ce does the same.
- **How it shows:** A program reads a package, writes a revoked release over its files, and reads them at once. That code ran in 7 runs of 8, and in none after a wait of 0.1 s.
- **Cause:** The gate looks at a folder again after 10 ms, or after a start, `mkdir` or rename. An open for writing is none of those, and is not paused.
- **A fix:** keel's library could count such an open as a change of its folder, at the cost of finding its path. A static program would need the pause. Neither is built.
- **Test:** `tests/known_bugs/test_run.py`
