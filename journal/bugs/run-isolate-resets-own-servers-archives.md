# run-isolate-resets-own-servers-archives

- **Found by:** an independent tester of the clients
- **How it showed:** Under `keel run --isolate`, curl got a reset for a `.tgz` or `.whl` from a server that the command
  had started, and for any path at `0.0.0.0`.
- **Cause:** The agent reads such a request to judge the archive, and then connected in its own namespace. Only
  undecrypted connections went into the command's, and only for three names.
- **Fix:** Both ask the command's namespace first, for every loopback or unspecified address.
- **Test:**
  tests/installers/test_any_command.py::test_an_isolated_command_gets_archives_from_its_own_server_unless_they_are_stopped
- **Cost:** None known.
- **Attempt to break it:** It held for an independent tester, with curl at `localhost`, `a.localhost`, `127.0.0.1`,
  `127.0.0.2`, `0.0.0.0` and a server outside the namespace: plainly, through a tunnel, and with a range. An allowed
  wheel came each time, and a revoked wheel or tarball never. pip was refused the revoked wheel. A request worked after
  thirty with a limit of 20 ms. IPv6 and TLS were not tried. The test fails with the source from before the fix, and
  passed three times on busy cores.
