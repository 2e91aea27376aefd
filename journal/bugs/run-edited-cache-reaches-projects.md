# run-edited-cache-reaches-projects

- **Found by:** an independent tester, as a lead; a test then showed it
- **How it showed:** A file was edited in the private cache of uv, Bun or Yarn 1, after its package had been compared. The next install laid the edited file, exit 0.
- **Cause:** A copy was compared again only if its folder or its description had changed. Yarn 1's counted by its note alone.
- **Fix:** Below the gate, a copy that is installed is compared again if anything in it has changed since it arrived. That install is refused, and the next has a new cache. What is left is [run-edited-cache-is-trusted](../bugs/run-edited-cache-is-trusted.md).
- **Cost:** One `lstat` for each file that is installed from such a cache: 140 ms for 23,067 files, in one run on a busy machine. Each wheel in an existing cache is compared once more.
- **Test:** tests/installers/test_restored_caches.py::test_a_file_that_is_edited_in_the_cache_reaches_no_project
- **Attempt to break:** An independent tester edited the cache between installs in eleven ways of using uv, Bun and Yarn 1. No project kept the edit, but `uv run` ran it, with exit 0 under `--with`.
