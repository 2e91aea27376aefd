# intake-import-calls-lost-file-present
- **Found by:** an independent tester of backup, restore and upgrade
- **How it showed:** After a restore had lost an imported file, a second import exited 0 with "1 were here already", and the file could not be fetched.
- **Cause:** The import took an entry in the catalog for proof of the bytes. A restore takes entries from mirrors, without bytes.
- **Fix:** It asks the leader, by a preview, which of those files it lacks, and uploads them again, from a folder or a registry. See [what a restore cannot bring back](../what-a-restore-cannot-bring-back.md).
- **Test:** tests/cluster/test_backups.py::test_an_import_brings_back_the_files_that_a_restore_lost
- **Cost:** An import with nothing new now needs a leader. While that misses files, it costs one preview for each batch or project that has files here already, and needs a token that may publish them. Time not measured.
- **Attempt to break it:** An independent tester found two regressions. With one of two stores down, a second import uploaded every file again, and with one replica it failed after 105 s. And a token for some names ended the whole import at another's file that was here already. The tester repaired both: the import does not look for lost files if the leader's status says that it misses nothing, and a file that the token may not publish fails alone (`test_a_second_import_uploads_nothing_while_a_store_is_down`, `test_an_import_goes_on_past_files_that_its_token_may_not_publish`). While the leader misses something or is still counting, a store that is down still costs the uploads, and others' files are named as left out. A leader of 0.3.0, with held and revoked versions, gave the same counts as before. Its test fails without the fix, and passed three times on busy cores.
- **Second attempt:** Another tester tried those repairs. After a restore had lost three files, a token for some names brought back its own two, straight after the replica's start, and named the others' files as left out. All five files could then be fetched. With three replicas, an import brought back a lost file too. By reading only: a file that a store loses later is passed over until the leader has noticed the loss.
