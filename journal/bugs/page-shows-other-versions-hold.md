# page-shows-other-versions-hold
- **Found by:** an independent tester of the page.
- **How it showed:** version 1.0 had in its history an advisory that names only 1.1, and no line of history named its target.
- **Cause:** the log names only the project of an advisory, which bears on every version.
- **Fix:** a line is left out if the hold with its reason does not cover the version, and each line names its targets.
- **Test:** `tests/incident/test_page_claims.py::test_history_names_its_targets_and_leaves_out_other_versions`.
- **Cost:** a version that an advisory has since been narrowed away from loses that line. `keel log` has it.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
