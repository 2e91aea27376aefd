# golang-check-passes-sbom-spellings
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Lists as Syft and Trivy write them passed with a revoked module.
- **Cause:** The URL's subpath and the entry's name were dropped.
- **Fix:** The name counts if it is the URL's path in any case, with or without the subpath. Otherwise both paths count. See [the design](../check-all-clears.md).
- **Test:** tests/ecosystems/test_sbom.py::test_a_go_module_is_found_as_syft_and_trivy_spell_it
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change to the reader of lists, not Go's part, and saw no fault.
