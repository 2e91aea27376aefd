# page-calls-live-project-revoked
- **Found by:** an independent tester of the page.
- **How it showed:** a project whose only version was revoked was called "revoked" and had no button for a hold, though its next
  release installs. `keel review` used the same word.
- **Cause:** the summary of a project went by its listed files alone.
- **Fix:** a project with stopped files and no stop of its own is "partly stopped".
- **Test:** `tests/incident/test_page_claims.py::test_a_project_whose_only_version_is_revoked_can_still_be_held`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
