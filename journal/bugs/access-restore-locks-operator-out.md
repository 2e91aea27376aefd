# access-restore-locks-operator-out
- **Found by:** an independent tester of backup, restore and upgrade
- **How it showed:** After a restore of a backup from before the token `admin` was replaced, `keel admin resend` got "a valid token is needed", and the old token worked.
- **Cause:** Only the lost catalog and the folder's `node.toml` files knew the new token, and the manual said to copy those out when convenient.
- **Fix:** Copying them out is the restore's first step, and a refused `resend` says to do so, which also works afterwards. Until then the old token is valid: nothing on those machines knows of its withdrawal. See [what a restore cannot bring back](../what-a-restore-cannot-bring-back.md).
- **Test:** tests/cluster/test_backups.py::test_resend_says_how_a_restored_replica_learns_of_a_new_admin_token
- **Cost:** none known
- **Attempt to break it:** An independent tester replaced the token `admin` twice after a backup, erased three replicas and the mirror, and followed the manual. The first token was refused even before `resend`, which succeeded, and the newest could write. Nothing was found. Its test fails without the fix, and passed three times on busy cores.
