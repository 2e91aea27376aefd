# maven-foreign-pom-is-not-vetted

- **Found by:** an independent tester
- **How it showed:** Maven by its path, with its own `-Dmaven.ext.class.path`, built with an unlisted parent POM from `~/.m2`.
- **Cause:** That argument replaces keel's extension, and the gate vetted only the archives in the user's repository.
- **Fix:** A parent, a BOM or a program that Maven has noted as a download is vetted like a jar. Refusing the start would have broken the IDEs and CI plug-ins that pass that argument.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_maven_without_keels_extension_takes_no_unlisted_parent
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
