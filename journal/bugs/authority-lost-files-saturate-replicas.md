# authority-lost-files-saturate-replicas

- **Found by:** an independent tester
- **How it showed:** With 20,000 lost files each idle replica used most of a core, and revocations took up to 2.5 s.
- **Cause:** Every probe of a peer looked up the mark of every missing blob, and all were asked for again each second.
- **Fix:** A blob's mark is read when it is found missing, and lost ones are asked for 250 at a time. In one run on a busy machine a revocation took 0.5 s with 20,000 lost files, and 0.3 s with none. 200,000 were not tried.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_inventory.py::test_telling_of_lost_blobs_reads_no_mark
- **Attempt to break:** An independent tester only read it.
