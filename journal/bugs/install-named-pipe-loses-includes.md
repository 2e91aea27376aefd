# install-named-pipe-loses-includes

- **Found by:** an independent tester of the fix for install-fails-on-piped-requirements
- **How it showed:** `keel install -r list`, where `list` is a named pipe that says `-r base`, could not read `base`. It
  had worked before that fix.
- **Cause:** The pipe was copied to a temporary folder, and includes start at the list's folder.
- **Fix:** Only the command's own descriptors are copied. pip reads a named pipe, as before.
- **Test:** tests/install/test_command.py::test_a_named_pipe_includes_the_files_beside_it
- **Cost:** A revoked package in a named pipe is refused with pip's exit code, 1.
