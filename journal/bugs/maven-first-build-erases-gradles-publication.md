# maven-first-build-erases-gradles-publication

- **Found by:** an independent tester of the fixes to builds.
- **How it showed:** Maven did not find what Gradle had just published to the local repository that their job names.
- **Cause:** Gradle did not make the named folder, so Maven took it for new and emptied the vetted one.
- **Fix:** Whichever starts first makes it. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/installers/test_jvm_jobs.py::test_a_jobs_repository_has_what_gradle_published_until_it_is_emptied. A script showed the bug; the test itself was not run without the fix.
- **Cost:** None known.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
