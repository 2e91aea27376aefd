# store-restore-needs-room-for-every-file

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With 168 MB in the stores and a disk of 128 MB, the restore exited 1.
- **Cause:** It copied the backup's whole folder of blobs.
- **Fix:** It copies blob by blob, and leaves out what a running replica would give up
  ([design](../stores-that-are-slow-or-odd.md)).
- **Test:** tests/origin/test_operating.py::test_a_restore_copies_only_the_files_that_two_stores_do_not_have
- **Cost:** A restore hashes what it copies, and reads two stores' copies of what it leaves out. Not measured.
- **Attempt to break it:** An independent tester restored 239 files with one store down, both emptied, and one copy
  spoilt. Nothing was lost. A restore read only the nearer copy, and so left out a file that had one sound copy. It now
  needs sound copies in two regions, which the test checks too.
