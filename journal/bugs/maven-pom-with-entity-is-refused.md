# maven-pom-with-entity-is-refused

- **Found by:** a trial of other registries' public bug reports and specifications.
- **How it showed:** A POM that declared `oslash` refused the build.
- **Cause:** Every declaration was refused, against expansion without bound.
- **Fix:** An entity of plain text is expanded, within a bound on its length times its uses. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_names.py::test_xml_may_declare_plain_text
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
