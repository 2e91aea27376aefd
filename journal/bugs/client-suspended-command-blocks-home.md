# client-suspended-command-blocks-home

- **Found by:** an independent tester.
- **How it showed:** While a command was suspended during the save of its state, every other install of that `KEEL_HOME` exited 1 after its timeout.
- **Cause:** A save needed one exclusive lock, which a stopped process keeps.
- **Fix:** After half a second, a save goes to a new file in `trusted.d`. Readers join all the files, and each save deletes those that it has taken in. Breaking the lock was no option: its holder could wake, and put an older state in place.
- **Cost:** One more system call for each call. A release before this one that shares the home sees such a state only after the next save with the lock.
- **Test:** tests/client/test_trusted.py::test_what_is_saved_beside_a_held_lock_is_never_lost
- **Attempt to break:** An independent tester tried it, and it held.
