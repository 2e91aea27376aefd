# authority-restore-skips-added-mirror

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A restore with an old `node.toml` never asked a running mirror, and lost its revocation.
- **Cause:** The mirrors were read from `node.toml` alone.
- **Fix:** Those in the backup's catalog are asked too ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_restore_asks_a_mirror_that_node_toml_lacks
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
