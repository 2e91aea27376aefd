# run-setup-edits-here-document
- **Found by:** an independent tester of the fixes to `keel run` and `keel setup`
- **How it showed:** `keel setup` put its line inside a here-document of a .bashrc, and so into the file that this wrote.
- **Cause:** The line goes before whatever looks like an early return. Since [run-setup-misses-return-after-function](run-setup-misses-return-after-function.md), that is no longer only the first.
- **Fix:** Here-documents are passed over.
- **Test:** tests/installers/test_setup.py::test_a_here_document_is_left_as_it_is
- **Cost:** None known. A quoted text of several lines is still taken for code.
- **Attempt to break it:** An independent tester ran `keel setup` and bash with seven uses of `<<` above an early return, before and after the fix. One [left the shell unprotected](run-setup-takes-text-for-here-document.md). Its tests fail with the source change reverted, and passed three times on busy cores.
