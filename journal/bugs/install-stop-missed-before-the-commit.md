# install-stop-missed-before-the-commit

- **Found by:** reading, and then reproduced
- **How it showed:** `keel install` succeeded although a build's requirement was revoked while the tree was being finished, or a locked package while what stays was compared with the catalog. That comparison may download, so it can last as long as the timeout.
- **Cause:** The archives, the builds' requirements, the local archives and what stays each had a verdict of their own, at different times.
- **Fix:** `install/verdict.py` comes after all other work. It confirms the archives' verdict, and judges the rest again if the catalog has changed since that was judged. After three such changes in a row, a fresh beat is enough for the rest, or a stream of writes could keep the install from ending.
- **Cost:** Nothing for a tree that has only archives. Local archives are judged twice.
- **Test:** tests/install/test_build_hooks.py::test_a_builds_requirement_that_is_stopped_while_the_tree_is_finished_refuses_it, tests/install/test_what_stays.py::test_a_stop_counts_that_comes_while_what_stays_is_compared
