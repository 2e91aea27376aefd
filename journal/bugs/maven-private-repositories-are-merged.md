# maven-private-repositories-are-merged

- **Found by:** an independent tester of `keel run`.
- **How it showed:** Two jobs with a `-Dmaven.repo.local` each got each other's `mvn install`.
- **Cause:** Keel put one vetted repository in the place of any.
- **Fix:** Each named folder has its own. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/installers/test_jvm_jobs.py::test_jobs_with_a_repository_each_do_not_share_what_they_install
- **Cost:** Disk, and a cold repository for each new folder; not measured.
- **Attempt to break it:** An independent tester found that [an emptied folder kept its installs](maven-emptied-repository-keeps-installs.md) and that [Maven erased what Gradle had published](maven-first-build-erases-gradles-publication.md). Jobs with a `localRepository` in their settings [still shared one](maven-settings-repositories-are-merged.md).
