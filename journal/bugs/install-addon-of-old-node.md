# install-addon-of-old-node

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After a switch of Node, an addon kept its old ABI.
- **Cause:** What a script had built was kept.
- **Fix:** A package with scripts is never kept when scripts run ([design](../what-may-stay-in-a-tree.md#scripts)).
- **Test:** `tests/install/test_js_trees.py::test_scripts_run_by_the_installers_policy_and_anew_each_time` shows that the script runs again. It does not switch `node`
- **Cost:** Scripts run again on every install; not measured.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
