# authority-merged-file-escapes-licence-policy

- **Found by:** an independent tester
- **How it showed:** A file that a late merge brought in installed under a denied licence.
- **Cause:** Only a repair started a pass of the policy.
- **Fix:** Each merge starts one. A file that its history has not read for every denied licence is held until the leader has.
- **Test:** tests/policy/test_restores.py::test_a_file_that_a_late_merge_brings_is_judged
- **Cost:** Such a file is held for as long as its bytes are lost.
