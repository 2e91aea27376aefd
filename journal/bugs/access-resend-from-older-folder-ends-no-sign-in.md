# access-resend-from-older-folder-ends-no-sign-in

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a restore, `keel admin resend` from an older folder exited 0, and a person's withdrawn token revoked a package.
- **Cause:** It ended sign-ins only if the folder had rules for them.
- **Fix:** It always ends them ([design](../what-an-older-copy-may-decide.md#the-operators-folder)).
- **Test:** tests/signin/test_ending.py::test_a_resend_ends_sign_ins_under_rules_that_the_folder_lacks
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change, and ran `resend` and `token list` on a cluster without
  sign-in rules, after a withdrawal. Nothing was wrong. No other older folder was tried.
