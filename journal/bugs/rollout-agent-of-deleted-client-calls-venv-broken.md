# rollout-agent-of-deleted-client-calls-venv-broken

- **Found by:** an independent tester
- **How it showed:** After an earlier keel was deleted, `keel install` advised removing a sound `.venv`.
- **Cause:** The install ran in the old agent, whose script for describing a Python had gone.
- **Fix:** An install runs only in an agent of its own installation, and otherwise in its own process.
- **Cost:** It is then as slow as with `--no-agent`.
- **Test:** tests/agent/test_installations.py::test_keel_install_works_beside_the_agent_of_a_deleted_keel
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
