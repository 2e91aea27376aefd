# authority-restore-calls-held-file-lost

- **Found by:** an independent tester
- **How it showed:** A restore never took a held file from the mirror that had it, so it was lost with that cache.
- **Cause:** A mirror gives held bytes to nobody.
- **Fix:** It has one route for nodes, which gives a held blob only while the signed catalog marks it as lost.
- **Cost:** None known; not measured.
- **Test:** tests/cluster/test_lost_bytes.py::test_a_held_file_comes_back_from_the_mirror_that_has_it
- **Attempt to break:** An independent tester only read it.
