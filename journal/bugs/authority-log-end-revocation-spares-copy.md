# authority-log-end-revocation-spares-copy

- **Found by:** an independent tester
- **How it showed:** A revocation at the end of a survivor's log held its version, and not a copy under another name.
- **Cause:** The tombstone was left out since the version had it, but a person's hold stops only one name.
- **Fix:** The digest is held too if any file outside those versions has it.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_a_revocation_at_the_end_of_a_log_holds_its_copies_too
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
