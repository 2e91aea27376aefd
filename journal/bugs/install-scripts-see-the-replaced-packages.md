# install-scripts-see-the-replaced-packages

- **Found by:** an independent tester, as a regression
- **How it showed:** A project upgraded away from a revoked release, and its script copied `node_modules`. The copy had the revoked code.
- **Cause:** What the commit had replaced waited for an undo in `node_modules/.keel-staging`.
- **Fix:** Before any script starts, it is moved to `KEEL_HOME/replaced`. What a kill leaves there is deleted by a later such install, once it is a day old.
- **Test:** tests/install/test_failures.py::test_a_script_finds_no_replaced_release_in_its_project
- **Cost:** If `KEEL_HOME` is on another disk, the replaced packages are copied.
- **Left:** If `KEEL_HOME` has no room for them, they stay in the tree as before.
