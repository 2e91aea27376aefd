# sbom-drops-what-an-extra-needs

- **Found by:** an independent tester.
- **How it showed:** With `server[fast]` in requirements, a group or the project's extra, the bill said that `server` needs nothing.
- **Cause:** Extras were read only from `project.dependencies`.
- **Fix:** They are read from the lists of requirements with their includes, or from every table of the project and its members.
- **Test:** tests/install/test_sbom.py::test_a_package_depends_on_what_the_extra_needs_that_anything_asks_for
- **Cost:** None.
