# run-unlisted-local-archive-installs

- **Found by:** a review of the manual's caveats
- **How it showed:** Under `keel run`, a wheel that the catalog does not list installed from a local path.
- **Cause:** A local archive was refused only if it was stopped. A first fix could not tell a build from a copy, and was given up.
- **Fix:** [An installer takes only an archive of known origin](../unknown-origin.md), and the gate notes what was built below it. That covers sdists and npm's tarballs too.
- **Cost:** An archive that was built without keel needs `--allow-unknown-files`.
- **Test:** tests/installers/test_unknown_archives.py
