# authority-unmerged-mirror-drops-restriction-unsaid

- **Found by:** an independent tester
- **How it showed:** A mirror that could not be merged threw away the only record of a restriction and a policy.
- **Cause:** Of the settings, it compared only tokens.
- **Fix:** It also names each restriction, rule, ended waiver and setting that a person changed, and keeps its catalog until those are repeated.
- **Test:** tests/authority/test_merged_settings.py::test_a_mirror_that_cannot_be_merged_names_the_settings_that_only_it_has
