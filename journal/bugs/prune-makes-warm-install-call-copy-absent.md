# prune-makes-warm-install-call-copy-absent

- **Found by:** an independent tester
- **How it showed:** After a prune, a machine that had had an upstream's file got exit 5 for it, and agents gave 404.
- **Cause:** Intake was asked only after the first proof, which saved facts had supplied.
- **Fix:** If a later proof shows that the copy was deleted, intake is asked then, also in the last check before a release.
- **Test:** tests/deleting/test_prune.py::test_a_machine_that_has_had_a_pruned_copy_gets_it_again
