# install-hangs-under-flock-of-the-project

- **Found by:** an independent tester
- **How it showed:** `flock . keel install --timeout 10` had not ended after 40 s.
- **Cause:** `_take_turn` takes a blocking lock on the project's folder itself, with no limit.
- **Fix:** None yet. It is [open](../open/install-hangs-under-flock-of-the-project.md).
- **Test:** tests/known_bugs/test_remainders_installs.py::test_an_install_ends_under_the_users_lock_of_its_folder, which is expected to fail
