# mirror-copy-hangs-on-a-lost-builder

- **Found by:** an independent tester
- **How it showed:** An empty mirror stayed at "catching up" for good if a process that built its rows froze, or was killed within a result.
- **Cause:** The wait for a result had no limit, and Python's pool does not notice a death while it reads half a result.
- **Fix:** After 10 s the mirror kills the pool, and does the jobs itself. Closing the pool's pipe lets the process exit later.
- **Test:** tests/catalog/test_pipeline.py
- **Cost:** The pool's subclass uses two private attributes of `ProcessPoolExecutor`.
