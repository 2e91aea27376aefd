# run-setup-takes-text-for-here-document

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** With `echo "<<first>>"` above an early return in `if` and `fi`, a bash that is not interactive was not protected after `keel setup`.
- **Cause:** The fix of run-setup-edits-here-document let any start of the word end a here-document, here `fi`.
- **Fix:** Only the whole word does.
- **Test:** `tests/installers/test_setup.py::test_a_here_document_ends_only_at_its_whole_word`
- **Cost:** Quoted text with `<<WORD` still counts as one, if a later line is just that word.
