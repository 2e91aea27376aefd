# run-stop-breaks-pnpm-global-tools
- **Found by:** an independent tester of the clients.
- **How it showed:** after a stop of any npm package, every tool from `pnpm add -g` died with MODULE_NOT_FOUND.
- **Cause:** pnpm 12 runs them from `links` in its store, which is in the vetted folder, and a stop erased that.
- **Fix:** the global virtual store is turned off, so what pnpm installs needs nothing of the vetted folder. `links` is spared, for what 0.3.0 has
  installed. See [the design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_vetted_caches.py::test_what_pnpm_has_installed_runs_without_the_vetted_folder
- **Cost:** each project has its own copies, also with `enableGlobalVirtualStore`. Tools that 0.3.0 has installed still go when the whole folder is
  erased or pruned.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
