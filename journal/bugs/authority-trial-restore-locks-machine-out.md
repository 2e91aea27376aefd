# authority-trial-restore-locks-machine-out

- **Found by:** an independent tester
- **How it showed:** A machine that had fetched from a restored copy with the original's keys refused the healthy original.
- **Cause:** To a machine, such a copy is a real restore at new addresses, and it may not go back from one.
- **Fix:** A restore at none of the backup's addresses, which no node of the original has answered, is refused unless `--take-over-stores` says that the original is gone. `--trial` has other keys. Trusted states for each set of mirrors were rejected, since another `client.toml` would then roll a machine back.
- **Test:** tests/cluster/test_separate_restores.py::test_a_copy_with_the_originals_keys_at_other_addresses_is_refused
- **Cost:** A real recovery at all-new addresses needs that option. A copy that names one of the original's nodes is not recognised.
