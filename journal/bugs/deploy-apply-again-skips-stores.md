# deploy-apply-again-skips-stores

- **Found by:** an independent tester
- **How it showed:** After an `--apply` had failed to write a replica's node.toml, the next found nothing to do.
- **Cause:** The record got the new stores before the files did.
- **Fix:** The record comes last.
- **Test:** tests/cluster/test_apply.py::test_a_change_of_the_stores_that_was_not_written_is_found_again
