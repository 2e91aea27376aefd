# install-scripts-own-installs-overlap

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** Two installs that a script started side by side failed in 5 of 5 rounds.
- **Cause:** They took no lock on a tree that the outer install held, a regression.
- **Fix:** Each depth of scripts has its own lock ([design](../sequences-of-installs.md#locks)).
- **Test:** `tests/install/test_turns.py::test_the_installs_that_a_script_starts_take_turns_too`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change and ran the case again, which holds. A script that clears its environment still waits for the install that started it.
