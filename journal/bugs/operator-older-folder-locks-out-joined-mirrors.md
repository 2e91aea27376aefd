# operator-older-folder-locks-out-joined-mirrors

- **Found by:** an independent tester
- **How it showed:** After `rotate-key` from a copy of the folder that was older than the first join token, no mirror could join or restart.
- **Cause:** The intermediate CA was sealed for a new key only if this folder had made one.
- **Fix:** A change of the root or of the hosts asks the catalog whether there is one. The new one also excludes the hosts that the catalog lists.
- **Cost:** One more request for such a change in a cluster with TLS.
- **Test:** `tests/cluster/test_joining_changes.py::test_mirrors_join_after_a_key_was_rotated_from_an_older_folder`
- **Attempt to break:** An independent tester read the change and saw its test pass, and tried no other input.
