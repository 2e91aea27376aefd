# mirror-who-complete-after-log-is-deleted

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With a running mirror's log deleted or emptied, `keel who` named one of two machines and said complete.
- **Cause:** Gaps were looked for only at a start, and never by the segments' sizes.
- **Fix:** The main process compares the sizes four times a second, and keeps them in `trail/sizes`. A segment that has shrunk or gone, and was not trimmed, is a gap up to now. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** `tests/incident/test_who.py::test_a_log_that_was_deleted_or_emptied_is_a_gap`
- **Cost:** `keel who` takes 0.5 s longer. Four listings of the folder a second, and one more small file at each checkpoint.
- **Attempt to break it:** An independent tester deleted the segments while the mirror was stopped, which showed as a gap. An orderly restart gave none.
