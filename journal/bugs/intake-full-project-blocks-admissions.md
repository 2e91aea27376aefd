# intake-full-project-blocks-admissions

- **Found by:** an independent tester of the fixes to intake, after a suspicion from reading
- **How it showed:** Once a project's holds fill its leaf of 8 MiB, the leader rejects its further advisories. On a real cluster, admissions
  worked until the 100th rejection, and the next one hung. From the code, the 101st fails the whole reading, and later changes of holds with it.
- **Cause:** More than 100 rejections were taken for a fault of the cluster, whatever they were about.
- **Fix:** Projects are counted, not advisories. The leader has no other ground to reject what intake has checked.
- **Test:** tests/intake/test_rejected_advisory.py::test_an_advisory_that_the_authority_rejects_costs_no_other, with a stand-in for the
  leader. It was not run without the fix, nor the real cluster with it.
- **Cost:** Each reading tries all rejected advisories again, about one a second on a busy machine, and new records wait meanwhile.
  It takes a feed with over 8 MiB of versions for one project.
- **Attempt to break it:** An independent tester fed a real cluster 154 advisories with about 18 MB of versions for one project. Thirteen admissions in four minutes all worked, in about 5 to 25 s per pair of fetches. The rejections were not confirmed, so this shows little.
