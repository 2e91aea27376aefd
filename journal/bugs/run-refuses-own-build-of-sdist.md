# run-refuses-own-build-of-sdist
- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** `keel run` refused pip's build of an allowed sdist while a wheel of that release was revoked, even one for Windows.
- **Cause:** a wheel may state other tags than its name has, so by its tags the build could have been that wheel. No rule about tags can tell them apart.
- **Fix:** the hook in pip marks what pip has built with a file `keel_build`, as uv does by itself. What was built without keel, or by Poetry, has no mark and still counts as such a wheel.
- **Test:** tests/installers/test_python_leftovers.py::test_pips_own_build_of_an_allowed_sdist_is_not_taken_for_a_revoked_wheel
- **Cost:** one empty file in each such `.dist-info`, which is uninstalled with it.
- **Attempt to break it:** an independent tester built with `--target`, `--prefix`, `--root`, and with and without pip's cache, and uninstalled with pip and uv. None was refused. A build under a relative `--prefix` or `--root` gets no mark.
