# run-uv-tool-install-runs-revoked-pth

- **Found by:** an independent tester of the fixes for Python's installers.
- **How it showed:** `uv tool install` and `uv tool upgrade` of an installed tool ran the `.pth` file of its revoked
  dependency, and then exited 3.
- **Cause:** They may start, since either can be the repair, and uv starts the tool's Python. Before
  run-uv-tool-from-source-keeps-revoked an install by name was refused first, and an upgrade ran the file and exited 0.
- **Fix:** None: it is open. No repair was tried. An install with no option that replaces packages could be judged
  first.
- **Test:** `make known-bugs BUG=run-uv-tool-install-runs-revoked-pth`. The file leaves a mark.
