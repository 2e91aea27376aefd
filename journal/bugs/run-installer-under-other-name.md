# run-installer-under-other-name

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `bun.exe`, and a pnpm 10 that was linked as `pnpm10`, installed a revoked tarball.
- **Cause:** They were known only by their usual names.
- **Fix:** Bun has that name too, and the preloaded script follows links.
- **Test:** tests/installers/test_past_the_hooks.py::test_an_installer_is_vetted_under_its_other_names
- **Cost:** One `realpath` at each start of Node. A native installer under yet another name is still not known.
- **Attempt to break it:** An independent tester only read the change.
