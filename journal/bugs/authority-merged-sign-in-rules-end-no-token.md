# authority-merged-sign-in-rules-end-no-token

- **Found by:** an independent tester
- **How it showed:** A job went on publishing after a merge had brought rules that shut it out.
- **Cause:** Only a write of that setting ended the sign-ins.
- **Fix:** A merge that changes it ends them too.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_rules_for_signing_in_that_a_merge_brings_end_the_earlier_sign_ins
- **Attempt to break:** An independent tester only read it.
