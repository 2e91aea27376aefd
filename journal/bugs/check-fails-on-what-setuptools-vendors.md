# check-fails-on-what-setuptools-vendors

- **Found by:** an independent tester.
- **How it showed:** `keel check` exited 1 for an environment that had just been verified, if a wheel there vendored packages, as setuptools does.
- **Cause:** Each vendored `.dist-info` was compared as a package of its own.
- **Fix:** One whose files are all in the `RECORD` of a package around it is compared with that package. It is still judged by its name, and one that was added there later is still unknown.
- **Test:** tests/install/test_check_agrees.py::test_what_a_verified_wheel_vendors_is_known_and_nothing_else_beside_it
- **Cost:** None.
