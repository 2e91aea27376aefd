# install-fails-on-piped-requirements

- **Found by:** an independent tester of the clients
- **How it showed:** `keel install -r <(cat list)` failed with pip's "Could not open requirements file". `-r /dev/stdin`
  went to pip whole.
- **Cause:** The path was handed to the agent and to pip, which lack that descriptor. A pipe also gives its text only
  once.
- **Fix:** The command copies a pipe, or a descriptor of its own, to a temporary file first.
- **Test:** tests/install/test_command.py::test_requirements_may_come_from_a_pipe
- **Cost:** Messages and `--json` name the copy.
- **Attempt to break it:** An independent tester piped an absolute include, a relative wheel, a relative `-f`, two lists
  and an empty one. Each worked, a revoked include or wheel gave exit 3, and no copy was left. A relative include in
  `<(…)` fails, as it does with pip alone. But a named pipe that includes a file beside it had worked, and now failed:
  see install-named-pipe-loses-includes. The test fails with the source from before the fix, and passed three times on
  busy cores.
