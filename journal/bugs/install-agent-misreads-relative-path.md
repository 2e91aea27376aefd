# install-agent-misreads-relative-path

- **Found by:** an independent tester.
- **How it showed:** Inside the agent, an installer in a relative folder of the PATH was called missing.
- **Cause:** The PATH was searched from the agent's folder.
- **Fix:** One function searches it from the project's folder, where the installer runs.
- **Cost:** None.
- **Test:** tests/install/test_other_lockfiles.py::test_the_agent_finds_an_installer_in_a_relative_folder_of_the_path
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
