# install-misses-python-stop-during-scripts

- **Found by:** an independent tester.
- **How it showed:** A Python package that was revoked while the JavaScript scripts ran gave "Verified" and exit 0.
- **Cause:** Only the trees that had commands were judged at the end, and of an environment only what keel had not laid.
- **Fix:** The end judges every archive of every tree, what the builds have had, and what stays in an environment. A tree that has waited for another is judged with that.
- **Test:** tests/install/test_failures.py::test_a_stop_during_the_scripts_leaves_both_trees_as_they_were
- **Cost:** One more verdict after scripts or an installer.
