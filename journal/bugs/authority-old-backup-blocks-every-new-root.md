# authority-old-backup-blocks-every-new-root

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a restore from a backup of 0.3.0 with an earlier key, every change of root was refused with
  "use the newest copy of the folder".
- **Cause:** The check for a folder that is too old rejected webhooks that are sealed for any other keys, also for those
  of its own earlier roots.
- **Fix:** Keys that this folder has replaced show that the catalog's list is the older one, and the folder's is sent.
- **Test:** tests/migration/test_operating.py::test_roots_and_webhooks_can_change_after_a_restore_from_before_a_new_key
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
