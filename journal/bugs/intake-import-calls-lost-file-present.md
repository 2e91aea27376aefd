# intake-import-calls-lost-file-present
- **Found by:** an independent tester of backup, restore and upgrade
- **How it showed:** After a restore had lost an imported file, a second import exited 0 with "1 were here already", and the file could not be fetched.
- **Cause:** The import took an entry in the catalog for proof of the bytes. A restore takes entries from mirrors, without bytes.
- **Fix:** It asks the leader, by a preview, which of those files it lacks, and uploads them again, from a folder or a registry. See [what a restore cannot bring back](../what-a-restore-cannot-bring-back.md).
- **Test:** tests/cluster/test_backups.py::test_an_import_brings_back_the_files_that_a_restore_lost
- **Cost:** One preview for each batch or project that has files here already. An import with nothing new now needs a token that may publish them. Time not measured.
