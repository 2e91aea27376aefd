# run-setup-shell-kills-git-offline

- **Found by:** an independent tester
- **How it showed:** Offline, `git rebase` of a branch with a fixture in a `node_modules` got SIGKILL and left its lock.
- **Cause:** A shell's gate killed a program that read a refused package of its own making, also if there was only no verdict.
- **Fix:** It kills only for a verdict. git and the other programs that only store or compare files may read what has none.
- **Test:** tests/installers/test_not_known.py::test_in_an_outage_a_shell_kills_no_program_for_reading_its_own_fixture
