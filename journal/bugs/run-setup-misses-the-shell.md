# run-setup-misses-the-shell
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** after "New shells are protected", a new bash in a home without .bashrc installed a revoked package.
- **Cause:** only start-up files that existed were written, and .profile.
- **Fix:** it writes .bashrc, names the files that protect a shell, and says that other shells are not covered. See [the
  design](../setting-up-shells.md).
- **Test:** tests/installers/test_setup.py::test_a_bash_that_is_no_login_shell_is_protected_in_a_new_home
- **Cost:** none known.
- **Attempt to break it:** an independent tester opened login shells on a new home, with the cluster paused and with the port taken, and closed one by a missing configuration and mended it. Nothing was found.
