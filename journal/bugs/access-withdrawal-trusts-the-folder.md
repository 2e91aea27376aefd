# access-withdrawal-trusts-the-folder

- **Found by:** an independent tester of the fixes to writes, sign-in and the operator's commands
- **How it showed:** After a restore, `token withdraw` said that a revived token was withdrawn, and it went on
  publishing. From an older folder, `remove-mirror` left a later token of that mirror valid. `resend` had stopped giving
  a leader of 0.3.0 the withdrawals.
- **Cause:** The commands sent nothing for a token that the folder had as withdrawn, and only one of them asked the
  catalog. `resend` held back all tokens, although only valid ones can do harm.
- **Fix:** Both commands end every token of that name that the catalog has, even if the folder lacks the name. A leader
  of 0.3.0 is sent the folder's withdrawals again, by `resend` too
  ([design](../the-operators-folder.md#what-the-folder-cannot-know)).
- **Test:** tests/cluster/test_older_folder.py::test_it_withdraws_a_token_whose_name_it_never_knew and
  ::test_it_withdraws_the_token_of_a_mirror_that_was_added_again;
  tests/migration/test_moved_replica.py::test_a_withdrawal_that_the_catalog_lacks_is_sent_again
- **Cost:** It takes a leader to say that no token has some name.
- **Attempt to break it:** An independent tester ran the reproduction, which passes, and read the change.
  `remove-mirror` from an older folder ended the token of a mirror that had been added again. Nothing was found.
