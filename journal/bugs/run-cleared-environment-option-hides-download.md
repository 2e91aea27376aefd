# run-cleared-environment-option-hides-download

- **Found by:** an independent tester
- **How it showed:** Below `env -i`, `uv run --no-sync -qw X` and `bun --console-depth 3 FILE` ran a package that the catalog lacks.
- **Cause:** Joined letters hid `-w`, and the value of an unknown option was taken for Bun's file.
- **Fix:** Joined letters count. If the word after an unknown option is no file, the next one is tried.
- **Cost:** Not measured.
- **Test:** tests/installers/test_lost_variables.py::test_uv_without_a_sync_runs_only_what_is_there and ::test_bun_evaluates_code_only_where_it_would_install_nothing
- **Attempt to break:** An independent tester tried nine calls of uv and six of Bun below `env -i`. All were refused.
