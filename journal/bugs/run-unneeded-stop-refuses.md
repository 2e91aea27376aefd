# run-unneeded-stop-refuses

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Production installs of Yarn, Bun and Poetry, and `uv pip install` from a folder of links, were
  refused for a package that they leave out.
- **Cause:** The whole lockfile or folder was judged beforehand.
- **Fix:** They go ahead and are judged by what they leave. Yarn 1 and uv are kept from the stopped file
  ([design](../vetting-what-was-refused.md)). `uv sync` with such a folder is still refused: that is
  run-uv-sync-refused-for-unused-link.
- **Test:** tests/installers/test_as_without_keel.py::test_uv_passes_over_a_stopped_file_in_a_folder_of_links and
  tests/installers/test_bystanders.py::test_a_stopped_development_dependency_refuses_no_command_that_does_without.
  Whether they were seen to fail without the fix was not recorded.
- **Cost:** Not measured.
- **Attempt to break it:** An independent tester ran Yarn 1 with `--production true` and `false`, with nothing stopped, and
  it ended as without keel. A revoked `.tgz` with no Python name in a folder of links still refuses `uv pip install`.
