# run-setup-erases-own-lines
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** the user's lines were erased in 3 of 3 start-up files whose block had been edited.
- **Cause:** everything between a begin mark and the next end mark was taken for keel's.
- **Fix:** only lines of keel's own form are removed. See [the design](../setting-up-shells.md).
- **Test:** tests/installers/test_setup.py::test_only_its_own_lines_are_taken_out_wherever_the_user_has_put_others
- **Cost:** a line of keel's that the user has changed stays, and `--undo` says so.
- **Attempt to break it:** an independent tester read the change, and ran `keel setup` and its undo on a new home. Nothing was found.
