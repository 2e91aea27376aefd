# install-pdm-takes-unlisted-file-by-address

- **Found by:** an independent tester
- **How it showed:** With addresses in `pdm.lock`, `keel install` installed a wheel that the catalog lacks.
- **Cause:** PDM counted as an installer only once it had asked for a listing, and the check at the end never refused.
- **Fix:** An archive that PDM asks for must be in the catalog. [The check at the end](run-unknown-archive-passes-the-end.md) covers other installers.
- **Test:** tests/installers/test_pdm.py::test_a_locked_address_gives_no_file_that_the_catalog_lacks
