# client-mirrors-hide-package-during-upgrade
- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** Against a cluster of format 2, two faulty mirrors made a fetch exit 5, and a sound third was never asked.
- **Cause:** Two unsigned answers counted as proof of absence.
- **Fix:** Where intake signs nothing, a package is absent only if every mirror says so. Otherwise it is unavailable.
- **Test:** tests/migration/test_unsigned_absence.py::test_a_package_is_absent_only_if_every_mirror_says_so
- **Cost:** Until such a cluster is upgraded, a missing name costs a request to each mirror, and exits 6 if one is down.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
