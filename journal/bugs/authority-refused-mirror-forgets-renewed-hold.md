# authority-refused-mirror-forgets-renewed-hold

- **Found by:** an independent tester
- **How it showed:** A mirror that was not merged dropped a renewed hold of a project, which had ended an exemption.
- **Cause:** Any active hold on the same leaf passed for it.
- **Fix:** Only the very same hold does, or a later decision there.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_a_node_that_is_not_merged_names_a_hold_that_was_renewed
- **Attempt to break:** An independent tester only read it.
