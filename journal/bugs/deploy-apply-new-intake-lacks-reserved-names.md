# deploy-apply-new-intake-lacks-reserved-names

- **Found by:** an independent tester
- **How it showed:** An intake node that replaced another lacked a prefix from the old one's node.toml, and admitted a stranger's package.
- **Cause:** Only nodes that stayed had their settings merged.
- **Fix:** A new node starts from the present ones' settings, and those that stay get the additions of one that goes. If none is left, the additions are named.
- **Test:** tests/cluster/test_apply.py::test_what_was_written_into_an_intake_nodes_file_outlasts_that_node
