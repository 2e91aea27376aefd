# run-offline-refuses-allowed-release

- **Found by:** an independent tester of the fix for run-offline-forgets-keel-installs-refusal
- **How it showed:** Without fresh metadata, `keel run -- uv run tool` exited 3 for an allowed release. In one case it had been held and released while the agent ran. In the other, `keel install` had refused a local wheel of the same name and version, revoked by its digest.
- **Cause:** The list of known stops went by release, and only a command with fresh metadata cleared an entry.
- **Fix:** The table keeps a stop of bytes by their digest. After a write, the agent asks again about the holds in it, within half of `max-age`.
- **Cost:** A machine that knows of a hold asks for its proof at most ten times in `max-age` while the catalog changes. A hold that ends just before an outage is still refused during it.
- **Test:** tests/installers/test_ended_holds.py::test_without_fresh_metadata_an_allowed_release_runs
