# authority-restore-undoes-overruling

- **Found by:** an independent tester of the operator's tools
- **How it showed:** An overruling that every catalog had was gone after a restore.
- **Cause:** The merge kept one hold for each owner, and an advisory can have two.
- **Fix:** Only the other side's new holds are added, beside what was overruled
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/authority/test_merge.py::test_an_overruling_that_both_have_stays
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
