# install-agent-uses-own-environment

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Installs failed in an agent whose `TMPDIR` was gone, or with a Python that needs `LD_LIBRARY_PATH`.
- **Cause:** Scratch folders and the compiling Python had the agent's variables.
- **Fix:** Both have the command's, and unusual tarballs are inflated in the store ([design](../sequences-of-installs.md#the-agent)).
- **Test:** `tests/install/test_unusual_projects.py::test_the_agent_does_not_install_with_its_own_variables`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
