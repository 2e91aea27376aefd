# access-old-folder-new-key-ends-webhook

- **Found by:** an independent tester of the operator's tools
- **How it showed:** `rotate-key` from a folder older than the first webhook exited 0, and nothing was posted any more.
- **Cause:** A new root brought the webhooks along only if the folder had some.
- **Fix:** It always does, so that the catalog's are merged and sealed again. If neither has any, nothing is written.
- **Test:** tests/cluster/test_older_folder.py::test_its_new_key_opens_a_later_webhook
- **Cost:** A leader of 0.3.0 does not tell its webhooks, so under one the fault remains.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
