# run-edited-manifest-cannot-repair
- **Found by:** a trial as a new user would make it, on real projects.
- **How it showed:** after the revoked dependency was deleted, its parent upgraded or its range narrowed, `npm install` and `uv sync` exited 3.
- **Cause:** the old lockfile was excused only for a few spellings of a direct dependency.
- **Fix:** it is excused if a manifest is at least as new, and what the install leaves is judged. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_an_edit_of_the_manifest_leads_away_from_a_stop, and
  test_uv_syncs_after_an_edit_and_is_judged_by_what_it_leaves in test_bystanders.py
- **Cost:** an edit that does not help is refused only when the installer has ended.
- **Attempt to break it:** an independent tester gave pyproject.toml a new date without a repair, and ran `uv sync` and `uv run` through the shim, and
  `uv sync` past it, also in a shell from `keel setup`. Each was refused.
