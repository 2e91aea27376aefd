# shared-hung-folder-keeps-revoked

- **Found by:** an independent tester.
- **How it showed:** A file that was revoked while the shared cache stalled stayed there afterwards.
- **Cause:** Since the fix of `shared-hung-folder-hangs-installs`, a folder that did not answer looked empty to the agent.
- **Fix:** The agent looks at the whole folder again with each beat, until it has answered.
- **Cost:** Not measured.
- **Test:** tests/client/test_shared_cache.py::test_an_agent_erases_what_was_revoked_while_it_could_not_use_the_folder
- **Attempt to break:** An independent tester revoked a file while opens in the folder hung for over 12 s. The agent erased it within a second of the end, and kept the other file.
