# install-local-build-refuses-pin

- **Found by:** an independent tester of `keel install`
- **How it showed:** `lib==1.0` was refused over an installed `1.0+cpu` that the catalog lacks.
- **Cause:** The pin's version was swapped for the installed one before the catalog was asked.
- **Fix:** If that build is unlisted, the catalog is asked for the pin. A revoked build in place still refuses the install by its name, as `test_a_pin_takes_the_newest_local_version_as_pip_does` demands. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_python_builds.py::test_an_installed_local_build_stays_only_if_the_catalog_allows_it`
- **Cost:** One more lookup in that case.
- **Attempt to break it:** An independent tester revoked the installed build by its digest, and the install was refused, as this entry says.
