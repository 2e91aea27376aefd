# authority-one-bit-voids-whole-backup
- **Found by:** an independent tester of backup, restore and upgrade
- **How it showed:** One flipped bit in the backup's catalog made the restore copy nothing, though a mirror had the same catalog.
- **Cause:** The restore gave up before it asked the other nodes.
- **Fix:** It goes on with their catalogs if one has at least the backup's version, which `origin.json` now records. See [what a restore cannot bring back](../what-a-restore-cannot-bring-back.md).
- **Test:** tests/cluster/test_backups.py::test_a_mirrors_catalog_stands_in_for_a_backups_damaged_one
- **Cost:** A field in `origin.json`. A damaged backup of 0.3.0 has none, and is refused as before.
- **Attempt to break it:** An independent tester restored an older backup, and then a later, damaged one that alone had a revocation. The mirror's catalog stood in by its higher version, the revocation was gone, and the restore advised publishing that file again. A refusal would not bring it back, and would cost the backup's files. So the tester made the restore say when the stand-in follows a later restore or repair, and that revocations must be repeated (`test_a_stand_in_of_a_later_history_is_said_to_be_one`). By reading only: the damaged catalog's roots are not used, so a mirror's beat is judged by the roots that the other nodes and `node.toml` have. Its test fails without the fix, and passed three times on busy cores.
- **Second attempt:** Another tester restored damaged backups from before and after an earlier restore. The warning came only where the stand-in followed a later restore. It had a literal `\n` in it, which is mended.
  An independent tester read that change and ran its test, which fails without it and passed three times on busy cores.
