# authority-resumed-merge-marks-nothing-lost

- **Found by:** an independent tester
- **How it showed:** After a crash during a merge, lost files were never marked, and their projects' listings hung.
- **Cause:** Each attempt marked only the files that it had added itself, at its end.
- **Fix:** A merge marks them before it adds any. It also sets a flag, by which any later leader marks the rest.
- **Cost:** None known; not measured.
- **Test:** tests/cluster/test_lost_bytes.py::test_a_merge_that_a_crash_breaks_off_marks_what_is_lost
- **Attempt to break:** An independent tester only read it.
