# The last leads on the authority and its commands

Each came from reading the code. Each was first shown by a test, which fails on the earlier code. None was false.

| Lead | What changed | Test |
|---|---|---|
| A replica that loads a catalog counts as having applied its entries, but its marker did not say so. After a return to older disks it would not have raised the alarm | The marker notes the loaded position | `test_a_catalog_that_is_loaded_counts_as_applied_in_the_marker`, on the marker only |
| `keel log --since 1h` listed nothing on a machine whose clock is two hours ahead | The node moves ages by the difference of the clocks, if that is over 2 s. One of 0.3.0 does not | `test_the_ages_of_the_log_do_not_rest_on_the_askers_clock` |
| A damaged `.earlier` file stopped `keel logout` before the current token | It ends all that it can read, names the rest, and exits 1 | `test_a_damaged_file_keeps_no_other_token_valid` |
| A restore read only the nearer store's copy | It reads two, so twice as much | `test_a_restore_copies_only_the_files_that_two_stores_do_not_have` |
| `set-stores`, and an older folder under 0.3.0 | See [the operator's folder](the-operators-folder.md) | `test_without_a_leader_of_this_release`, `test_an_older_folder_undoes_nothing_under_0_3_0` |
| A replica that missed a move | Closed in part: see [where a whole token goes](where-a-whole-token-goes.md) | `test_a_replica_that_was_down_during_a_move_asks_a_mirror_first` |

## Tests that asked too little

- **The census.** A worker told its own count before it had written it, so the next answer, from another worker, could be lower. It now writes
  first, and the test's second question is no longer polled. A machine can still go uncounted for its first 2 s.
- **The count before a withdrawal** gave every mirror 3 s, so on a busy machine the only live one could count as silent. We did not reproduce that, and
  go by the commit that loosened the test. The 3 s now start at the first answer, as for `keel status`. If no mirror answers, the count takes `--timeout`, and `--yes` skips it.
- **The mark's list of stores** has a test, which fails when that check is taken out.

## Tests that were missing

The simulator had slow and stalled disks, but no such links. `StormWithSlowLinks` adds them, and requires signed writes while a minority's links stall.
`tests/cluster/test_seeded_recovery.py` runs backups, a restore and a repair among kills on real processes, and checks every confirmed publish and decision.
Each disaster leaves the last decisions on one mirror only.

That run found one bug: [a backup failed during an election](bugs/authority-backup-fails-during-election.md).
