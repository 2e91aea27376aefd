# image-list-of-tags-needs-upstream

- **Found by:** an independent tester
- **How it showed:** While upstream was down, `helm pull` of an admitted chart by a range failed.
- **Cause:** The list of tags was only upstream's.
- **Fix:** The tags that have been pulled stand in for it.
- **Cost:** not measured
- **Test:** tests/images/test_pull_through.py::test_a_404_for_every_path_removes_no_tag
- **Attempt to break:** An independent tester only read it.
