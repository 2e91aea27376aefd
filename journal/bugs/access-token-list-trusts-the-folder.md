# access-token-list-trusts-the-folder

- **Found by:** an independent tester of the operator's tools
- **How it showed:** From an older folder, `keel token list` lacked a token that could revoke, and listed a withdrawn one.
- **Cause:** It read only the folder.
- **Fix:** It asks the leader, and says so if that does not tell ([design](../what-an-older-copy-may-decide.md#the-operators-folder)).
- **Test:** tests/cluster/test_older_folder.py::test_it_lists_the_tokens_in_force_or_says_that_it_cannot
- **Cost:** Without a leader, the list takes 10 s.
- **Attempt to break it:** An independent tester read the change, and ran `resend` and `token list` on a cluster without
  sign-in rules, after a withdrawal. Nothing was wrong. No other older folder was tried.
