# intake-overruled-copy-is-never-held-again

- **Found by:** an independent tester of the fixes to intake, from a gap that the journal admitted
- **How it showed:** A version that had the bytes of another project's malware was overruled. The record was withdrawn and issued
  again, and that version stayed allowed. It was shown on a real catalog with the leader's rules, not on a cluster.
- **Cause:** A change of a record ended only the exemptions in its own project.
- **Fix:** It also ends those of files with the bytes that it no longer names, unless it still reaches them by their name or by other bytes.
- **Test:** tests/authority/test_overruling.py::test_an_overruled_copy_is_held_once_the_advisory_names_its_bytes_anew
- **Cost:** Narrowing a record looks up the digest of each file that it gives up; not measured.
- **Attempt to break it:** On a real cluster, an independent tester reworded, narrowed, widened, withdrew and reissued the record. The copy stayed overruled while the record named its bytes, and was held once it named them anew.
