# policy-refuses-javas-dual-licence

- **Found by:** an independent tester
- **How it showed:** With GPL-2.0-only denied, a POM with `CDDL + GPLv2 with classpath exception` was refused.
- **Cause:** `_TERMS` takes ` + ` for "and".
- **Fix:** The CDDL or the EPL beside a GPL with the classpath exception is a choice, and so is a "tri-license". "GPL-compatible" names no licence.
- **Test:** tests/policy/test_facts.py::test_a_choice_in_words_is_still_a_choice
