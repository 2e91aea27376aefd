# authority-repair-mixes-private-and-public

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a repair, a stranger's public 9.0 installed under the company's private name.
- **Cause:** The merge ignored a project's source.
- **Fix:** The published side wins, and the other side's files are dropped and listed
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/authority/test_merge.py::test_a_name_gets_files_from_one_source_only
- **Cost:** One more pass over the catalog. Not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
