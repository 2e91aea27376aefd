# install-keeps-build-of-revoked-backend

- **Found by:** an independent tester.
- **How it showed:** After a build's requirement was revoked, an existing environment kept what that had built, with "Verified" and exit 0.
- **Cause:** An installed build was kept by its sdist's digest, or a folder's dates, alone.
- **Fix:** keel [notes what has made each build](../what-has-made-a-build.md), also a folder's and an installer's, and judges that in every install. A build with a stopped input, or with no such note, is made again. `--ignore-scripts`, or a list that lacks the package, cannot do that, and exits 3 for a stopped input. An install that goes to its installer whole is not covered.
- **Test:** tests/install/test_build_hooks.py::test_an_installed_build_ends_with_a_stop_of_what_has_made_it
- **Cost:** One more verdict in an install that keeps a build. Builds from 0.6.0, or from plain uv, are made again once.
- **Status:** Only narrowed. [Still open](../open/install-keeps-build-of-revoked-backend.md): an install that goes to its installer whole keeps such a build.
