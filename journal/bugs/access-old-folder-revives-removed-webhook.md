# access-old-folder-revives-removed-webhook

- **Found by:** an independent tester of the fixes to writes, sign-in and the operator's commands
- **How it showed:** A folder had been backed up during `webhook add`. From that copy any command revived the webhook
  after its removal, exited 0, and the old receiver heard of later revocations. Likewise with a mirror.
- **Cause:** The fix of authority-old-folder-replays-pending-change compared dates only for two settings.
- **Fix:** An interrupted change is dropped if it would alter a later list of mirrors, intake nodes or webhooks, or
  replace a later list of signers or moves ([design](../the-operators-folder.md#what-the-folder-cannot-know)).
- **Test:** tests/cluster/test_older_folder.py::test_its_interrupted_addition_stands_unless_it_was_undone,
  ::test_its_interrupted_change_lists_no_removed_mirror_again and ::test_its_interrupted_change_drops_no_later_signer.
  Moves have no test.
- **Cost:** If another copy of the folder has changed that list meanwhile, a change that was never saved must be started
  again. A leader of 0.3.0 tells no dates, so it still gets the change.
- **Attempt to break it:** An independent tester ran the reproduction, which passes, and read the change.
  Nothing was found.
