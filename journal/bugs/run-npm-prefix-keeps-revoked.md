# run-npm-prefix-keeps-revoked
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** `npm install --no-save --prefix tools parent` said "up to date" with a revoked dependency in tools, and exited 0. 0.3.0 had this
  too.
- **Cause:** tools had no package.json, so keel judged the project above it.
- **Fix:** keel takes the folder that npm takes: the one that `--prefix` names, or the nearest with a package.json or a node_modules.
- **Test:** tests/installers/test_js_leftovers.py::test_npm_is_judged_in_a_folder_that_has_no_manifest
- **Cost:** none known.
- **Attempt to break it:** An independent tester tried `-C`, `--prefix=`, `--no-package-lock`, and a subfolder that has only a `node_modules`. Each
  was refused.
