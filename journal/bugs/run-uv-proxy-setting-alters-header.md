# run-uv-proxy-setting-alters-header
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** with a proxy in uv's settings, `uv pip compile` and `uv export` wrote a path of KEEL_HOME into the header of the requirements.
- **Cause:** the file that replaces those settings was named by an option, and uv copies its options into that header.
- **Fix:** these two commands get it by `UV_CONFIG_FILE`. The others keep the option, since the variable would reach the programs that they run.
- **Test:** tests/installers/test_uv_proxy.py::test_a_written_list_names_the_command_as_it_was_typed
- **Cost:** the header lacks the user's own `--config-file`, if that file names a proxy.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
