# maven-losing-pom-fails-build

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** A build that used only 1.1 failed once 1.0, which a library names, was revoked.
- **Cause:** Maven reads a loser's POM, and a 403 fails it.
- **Fix:** It gets a 404, which fails only a parent or a BOM. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/installers/test_jvm_work.py::test_maven_does_without_a_stopped_version_that_loses
- **Cost:** Maven asks again in each build for the POMs of releases that the catalog lacks.
- **Attempt to break it:** An independent tester tried a held version that wins with `-U` and `-o`, its release, and a release in the middle of a build. None succeeded with a wrong graph. Plug-ins were not tried.
