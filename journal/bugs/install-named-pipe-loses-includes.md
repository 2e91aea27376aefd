# install-named-pipe-loses-includes

- **Found by:** an independent tester of the fix for install-fails-on-piped-requirements
- **How it showed:** `keel install -r list`, where `list` is a named pipe that says `-r base`, could not read `base`. It
  had worked before that fix.
- **Cause:** The pipe was copied to a temporary folder, and includes start at the list's folder.
- **Fix:** Only the command's own descriptors are copied. pip reads a named pipe, as before.
- **Test:** tests/install/test_command.py::test_a_named_pipe_includes_the_files_beside_it
- **Cost:** A revoked package in a named pipe is refused with pip's exit code, 1.
- **Attempt to break it:** Held. With an agent running, an independent tester installed from a named pipe with hashes, one beside a plain list, a link to `/dev/stdin` and the shell's `/proc/PID/fd/7`. All installed, now by way of pip. `-r /dev/stdin` from a named pipe whose writer has ended hangs, as it did before the fix. Its test fails with the source change reverted, and passed three times on busy cores.
