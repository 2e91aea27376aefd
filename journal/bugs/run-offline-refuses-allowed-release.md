# run-offline-refuses-allowed-release

- **Found by:** an independent tester of the fix for run-offline-forgets-keel-installs-refusal
- **How it showed:** Without fresh metadata, `keel run -- uv run tool` exits 3 for an allowed release. In one case it
  was held and released while the agent ran, and the user did nothing. In the other, `keel install` had refused a local
  wheel of the same name and version, revoked by its digest. Both ran before that fix.
- **Cause:** The list of known stops goes by release, and only a command with fresh metadata clears an entry. The agent
  erases a held file from the store, and does not ask about it again.
- **Attempt:** None in code. The agent would have to ask again about each known hold, and the list does not say which
  file was held. Leaving local archives out would also forget those whose release is stopped.
- **Status:** open. With fresh metadata, run `keel install`, or the tool under `keel run`.
- **Test:** tests/known_bugs/test_run.py::test_without_fresh_metadata_an_allowed_release_runs
