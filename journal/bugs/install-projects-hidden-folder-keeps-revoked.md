# install-projects-hidden-folder-keeps-revoked

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** Under pnpm, `keel install` exited 0 and kept a revoked package in `node_modules/.cache/tool/node_modules`. `keel check` found it.
- **Cause:** The fix of install-hidden-folder-keeps-revoked searched only the hidden folders inside `.pnpm`.
- **Fix:** Those in the project's own `node_modules` folders are searched too. The refusal names only the package's folder for deletion, since the rest may be the user's work.
- **Test:** `tests/install/test_pnpm_builds.py::test_so_is_one_in_a_hidden_folder_of_the_projects_own_node_modules`
- **Cost:** Tools' caches there are walked at each install: 0.09 s for a warm folder of 100,000 files.
- **Attempt to break it:** Held. An independent tester put twelve odd manifests into `node_modules/.cache`, such as garbled, private, a pipe and a dangling link, and a revoked package at three depths. Each of the latter was refused. Of the former only a link to itself fails the install now, with exit 1 and its path. Its tests fail with the source change reverted, and passed three times on busy cores.
