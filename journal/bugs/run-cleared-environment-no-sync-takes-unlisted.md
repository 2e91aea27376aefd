# run-cleared-environment-no-sync-takes-unlisted

- **Found by:** an independent tester
- **How it showed:** Below `env -i`, `uv run --no-sync --with X`, `uv run --no-sync SCRIPT` and `bun -e` ran a package that the catalog lacks, exit 0.
- **Cause:** Any call of uv with `--no-sync` counted as downloading nothing, and so did any call of Bun without a file.
- **Fix:** `--no-sync` counts only as an option of `uv run` itself, without `--with` or a script's inline metadata. Bun's `-e`, `-p`, standard input, a file without its suffix and `--install=force` count as downloads. So do `pip lock`, and `--no-index` with a page of links in the settings.
- **Cost:** Below `env -i`, `bun -e` needs `--no-install` outside a project, even if it imports nothing. The time was not measured.
- **Test:** tests/installers/test_lost_variables.py::test_uv_without_a_sync_runs_only_what_is_there, ::test_bun_evaluates_code_only_where_it_would_install_nothing, ::test_a_page_of_links_in_the_settings_counts_as_an_address and ::test_pip_locks_nothing_past_the_catalog
- **Attempt to break:** An independent tester found `run-cleared-environment-option-hides-download`.
