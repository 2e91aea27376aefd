# check-passes-build-of-revoked-sdist

- **Found by:** an independent tester
- **How it showed:** pip had built an sdist without keel, and only that sdist was revoked. The check and the install exited 0, and the code ran below the gate.
- **Cause:** pip does not note a build, so the package counted as the release's wheel with the same tags.
- **Fix:** Where an sdist is stopped, [a package with other files than the wheel's](../unknown-origin.md#comparing-files) counts as that sdist.
- **Cost:** An edited copy of the sound wheel is denied too, while the sdist is stopped.
- **Test:** tests/install/test_unknown_origin.py::test_the_build_of_a_revoked_sdist_does_not_pass_for_the_wheel
