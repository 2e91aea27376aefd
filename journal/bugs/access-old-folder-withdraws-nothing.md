# access-old-folder-withdraws-nothing

- **Found by:** an independent tester of the operator's tools
- **How it showed:** From a backup of the folder, `keel token withdraw ci` exited 0 and left a later token of that name valid.
- **Cause:** It went by the folder's ids alone.
- **Fix:** It then asks the leader for the tokens of that name, and withdraws those too. A leader of 0.3.0 cannot say, and `resume` of an interrupted withdrawal does not ask.
- **Test:** `tests/cluster/test_older_folder.py::test_it_withdraws_a_token_of_that_name_that_it_never_knew`. The tester's script failed before the fix; this test was not run without it.
- **Cost:** One more request, on a new route.
- **Attempt to break it:** An independent tester tried a restore, a mirror's token and a leader of 0.3.0, and found
  access-withdrawal-trusts-the-folder.
