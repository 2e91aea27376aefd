# install-interrupt-frees-the-tree-under-a-script

- **Found by:** an independent tester.
- **How it showed:** After SIGINT to `keel install` alone, its script lived on without the tree's lock, and the next install ran the same script beside it.
- **Cause:** The clean-up killed the lock's holder and `keel run`, and nothing below that.
- **Fix:** keel passes the signal to all its processes, as a terminal would, and waits. The holder ignores such signals, and ends only when each of those processes has.
- **Test:** tests/install/test_failures.py::test_the_tree_stays_locked_until_the_script_of_an_interrupted_install_has_ended
- **Cost:** An interrupted install waits for a script that ignores the signal. A second signal ends it, and the lock stays.
