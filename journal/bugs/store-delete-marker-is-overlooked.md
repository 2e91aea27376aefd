# store-delete-marker-is-overlooked

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** A copy under a delete marker was not repaired, and the status said that the stores were up to date.
- **Cause:** The audit read no delete markers, and SeaweedFS can call both the marker and the version under it the
  latest.
- **Fix:** A key whose latest entries include a delete marker counts as lost. [A store's
  answers](../a-stores-answers.md).
- **Test:** tests/origin/test_answers.py::test_a_copy_under_a_delete_marker_is_listed_as_lost
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
