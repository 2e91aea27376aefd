# run-archive-read-first-goes-unvetted

- **Found by:** a review of the code
- **How it showed:** A script read pip's own cache with `cat`, as a step that hashes or packs a cache does. The pip that followed installed an unlisted wheel from it, and exited 0.
- **Cause:** A cached download is vetted only for its installer, but the gate remembered each answer by the file alone.
- **Fix:** The gate remembers an answer with the path, and the agent says whom it is for: anyone, programs that are no installers, or that one process. Asking again for every process would have each of a test run's Node workers hash all of Yarn's zips. Now each asks once.
- **Test:** tests/installers/test_own_caches.py::test_an_archive_is_vetted_although_another_program_has_read_it_first
- **Attempt to break:** An independent tester tried it, and it held.
