# run-uv-tool-from-source-keeps-revoked

- **Found by:** an independent tester of the clients.
- **How it showed:** After a tool's dependency was revoked, `uv tool install` from a folder or from git, and `uv tool
  upgrade`, exited 0 and kept it. `uvx --from FOLDER` ran it. `uv tool install --reinstall NAME`, a repair, was refused.
- **Cause:** A tool's environment was found only by a name on the command line, and that of an upgrade was never judged.
- **Fix:** A folder or an address is looked up in the tools' receipts, whatever its revision. What `uv tool install` and
  `uv tool upgrade` leave is judged, and they may start, since either can be the repair. `uvx`, and a `uv tool install`
  that no shim saw, are judged first.
- **Test:** tests/installers/test_python_places.py::test_a_tool_from_a_source_tree_does_not_keep_a_stopped_dependency
  and test_installing_a_tool_again_may_be_its_repair
- **Cost:** A `uv tool install` that keeps a stopped package is refused when it ends, no longer before it starts. `uvx`
  of another revision is refused for the installed tool's stopped package, as is `uvx` of another version.
- **Attempt to break it:** An independent tester installed, upgraded and ran sound tools from a name, a folder and a
  wheel, and all worked, also beside a stopped one. With no allowed version left, `--reinstall`, `--force` and `--with`
  exited 3 and removed no file. One regression: `uv tool install NAME` now runs a revoked `.pth` file of the installed
  tool before it is refused (run-uv-tool-install-runs-revoked-pth). The fix stays, since before it `uvx` ran the package
  and exited 0. The tests fail without the fix.
