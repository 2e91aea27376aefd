# delete-undo-claims-to-restore-freed-file

- **Found by:** an independent tester
- **How it showed:** `--undo` said "Restored" of a version whose bytes were freed at its prompt.
- **Cause:** No file left to change was taken for done.
- **Fix:** The command chooses again after its prompt, and the leader requires that the files are stored.
- **Test:** tests/deleting/test_faults.py::test_an_undo_does_not_claim_what_was_freed_at_its_prompt
