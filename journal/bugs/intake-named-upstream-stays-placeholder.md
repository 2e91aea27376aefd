# intake-named-upstream-stays-placeholder

- **Found by:** an independent tester
- **How it showed:** pip and uv got a stranger's package for a name that the team's healthy index lacked.
- **Cause:** A project served from its own named upstream never marked that host as having projects.
- **Fix:** Only `KEEL_PLACEHOLDERS` makes a placeholder. The marks in the catalog are no longer written or read. [Design](../whose-name-it-is.md).
- **Cost:** Machines with an empty default registry must set the variable.
- **Test:** `tests/intake/test_vendors.py::test_a_named_upstream_that_is_the_default_index_is_no_placeholder`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
