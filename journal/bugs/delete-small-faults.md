# delete-small-faults

Found by independent testers.

| How it showed | Fix | Test |
|---|---|---|
| Undoing a pruned image left its signature deleted, since only a tag ties the two | An undo also takes the signatures of the image and of its platforms | tests/deleting/test_prune.py::test_a_signatures_tag_takes_no_place_and_outlasts_its_image_by_one_prune |
| `keel backup` counted the holes in packs | It adds up the blobs' sizes | tests/cluster/test_backups.py::test_a_backup_counts_no_erased_bytes |
| `--apply`, run again after a kill, named no machines | `applied.json` keeps them until they have been named | tests/cluster/test_apply.py::test_a_change_that_is_run_again_names_all_its_machines |
| `keel admin resend` exited 1 after a restriction was changed with `admin.toml` alone | A later restriction does not show an older folder | tests/cluster/test_folder.py::test_a_later_restriction_needs_no_later_folder |
| `finish-upgrade` overlooked an idle gateway, since only fetches are counted | Mirrors also say how many streams of beats go to an earlier release | tests/migration/test_finishing.py::test_it_names_an_idle_gateway_of_the_earlier_release |
