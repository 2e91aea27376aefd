# authority-repair-on-empty-disk-marks-nothing-lost

- **Found by:** an independent tester
- **How it showed:** After a repair on an empty disk, a lost version was said to be on its way for good, and its project's listing failed.
- **Cause:** Only a repair with a catalog of its own marked lost files.
- **Fix:** A restore and a merge set a flag in the catalog first. Whoever leads marks all that it lacks, and then clears the flag.
- **Cost:** None known; not measured.
- **Test:** tests/cluster/test_lost_bytes.py::test_a_repair_on_an_empty_disk_marks_what_is_lost
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
