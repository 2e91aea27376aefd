# report-check-passes-renamed-wheel
- **Found by:** an independent tester of the clients
- **How it showed:** An installed revoked wheel whose WHEEL file had other tags than its name passed.
- **Cause:** Tags that matched no wheel were taken to prove a build from the sdist.
- **Fix:** Such a package also counts as each wheel for the same ABI, system and processor. See [the design](../check-all-clears.md).
- **Test:** tests/intake/test_check_files.py::test_a_revoked_wheel_is_found_while_its_sdist_is_allowed
- **Cost:** pip's own build of the sdist is refused while such a wheel is stopped, as it already was for pure Python.
- **Attempt to break it:** An independent tester revoked one wheel and let pip build the allowed sdist under `keel run`. That is now refused, even
  for a Windows wheel, since a build tagged `any` fits every machine. That became [run-refuses-own-build-of-sdist](run-refuses-own-build-of-sdist.md).
