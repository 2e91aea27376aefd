# maven-emptied-repository-keeps-installs

- **Found by:** an independent tester of the fixes to builds.
- **How it showed:** After `rm -r` and `mkdir` of its `-Dmaven.repo.local`, a job compiled against the snapshot of the job before.
- **Cause:** Only a missing folder counted as new, and the folder was always empty.
- **Fix:** Keel leaves a file in the folder, and begins anew when that has gone. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/installers/test_jvm_jobs.py::test_a_jobs_repository_has_what_gradle_published_until_it_is_emptied. A script showed the bug; the test itself was not run without the fix.
- **Cost:** One file in the named folder.
- **Attempt to break it:** an independent tester ran the bug's script again, and cleaned repositories in other ways. Removing only one
  group, or the first folder that the machine's settings name, goes unnoticed: maven-cleaned-repository-keeps-installs, which is open.
