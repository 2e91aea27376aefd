# check-passes-layer-with-pkg-info

- **Found by:** an independent tester.
- **How it showed:** A layer with an unpacked sdist got an all-clear, though its `.venv` had a revoked package.
- **Cause:** Any archive with one top folder and a `PKG-INFO` counted as an sdist, whose contents are only data.
- **Fix:** It must also be named as one, and hold no environment. Otherwise it is searched as a folder.
- **Cost:** More archives are unpacked.
- **Test:** tests/intake/test_check_as_install.py::test_an_environment_in_an_unpacked_sdist_is_searched_in_an_archive_too
- **Attempt to break:** An independent tester found `check-passes-release-bundle-with-pkg-info`.
