# access-backup-shows-old-address-replica-token

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a replica had moved away and back, an update of a backup sent a whole token to the machine that was shut out.
- **Cause:** The earlier backup's moves overrode the addresses that a majority had just confirmed. An earlier fix caused this.
- **Fix:** Only the confirmed addresses are used ([design](../what-an-older-copy-may-decide.md#addresses-and-members)).
- **Test:** tests/cluster/test_backups.py::test_an_update_shows_no_token_where_a_replica_was_at_the_last_backup
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
