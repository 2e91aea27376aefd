# report-check-passes-over-pex-lockfile
- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** A Pex lockfile with a revoked version was not mentioned.
- **Cause:** No reader knew the form.
- **Fix:** It is told by its first key or by Pants's header, and read. See [the design](../check-all-clears.md).
- **Test:** tests/intake/test_check_files.py::test_a_revoked_wheel_is_found_while_its_sdist_is_allowed
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and saw no fault.
