# install-takes-projects-version-for-nodes

- **Found by:** an independent tester.
- **How it showed:** With a `node` wrapper in the project, optional packages with `engines` were left out.
- **Cause:** A pattern took any nearby manifest that mentioned `node` for Node's own.
- **Fix:** The manifest is parsed, and counts only if its name fits and its `bin` is that very file.
- **Cost:** None.
- **Test:** tests/install/test_as_the_installer.py::test_the_projects_version_is_not_taken_for_that_of_a_node_in_it
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
