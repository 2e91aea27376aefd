# run-setup-takes-text-for-here-document

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** With `echo "<<first>>"` above an early return in `if` and `fi`, a bash that is not interactive was not protected after `keel setup`.
- **Cause:** The fix of run-setup-edits-here-document let any start of the word end a here-document, here `fi`.
- **Fix:** Only the whole word does.
- **Test:** `tests/installers/test_setup.py::test_a_here_document_ends_only_at_its_whole_word`
- **Cost:** Quoted text with `<<WORD` still counts as one, if a later line is just that word.
- **Attempt to break it:** Held. An independent tester ran `keel setup` and bash on quoted, escaped and indented words, a here-document with a pipe, one with a line that is the start of its word, and a shift in arithmetic. [A word with a hyphen](run-setup-edits-hyphenated-here-document.md) is not recognised. Its test fails with the source change reverted, and passed three times on busy cores.
