# authority-restore-loses-removal-hold

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a restore a pulled version installed again, and one that had returned stayed held.
- **Cause:** Intake kept its ETags, so it compared nothing.
- **Fix:** An ETag counts only with the removals and the repair that it was compared under. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_takedowns.py::test_a_running_intake_puts_right_what_a_restore_takes_back`
- **Cost:** Every page is downloaded once after a restore, and one page after each change of a hold.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
