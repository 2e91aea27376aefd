# install-outliving-script-skips-turn

- **Found by:** a review of the open leads of `keel install`
- **How it showed:** With the variables that a script of an earlier install had, `keel install` changed a tree in which another install's script was running.
- **Cause:** The variable that names the held trees was believed after its holder had ended. Nor did an install see the lock of an inner one.
- **Fix:** The variable counts only while its holder's mark is locked, and a taker looks at all deeper levels ([design](../sequences-of-installs.md#locks)).
- **Test:** `tests/install/test_turns.py::test_what_outlives_a_script_has_no_right_to_a_later_installs_tree` and `test_an_install_that_outlives_the_one_around_it_keeps_the_tree`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change and repeated its tests side by side, and found nothing.
