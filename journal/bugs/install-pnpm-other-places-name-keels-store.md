# install-pnpm-other-places-name-keels-store

- **Found by:** an independent tester of 0.5.0
- **How it showed:** A plain `pnpm add` failed after `keel install` of a project with `sharedWorkspaceLockfile: false`, `modulesDir`, a variable in `storeDir`, or a global virtual store.
- **Cause:** Only the root's `.modules.yaml` was given the user's store, and no variable in that was expanded. And `keel run` turns the global virtual store off, so the file named the local one.
- **Fix:** Each member's file is given the store. With a global virtual store it names that too, and pnpm then moves the packages there. `keel run` names the local one again.
- **Tried first:** an empty `virtualStoreDir`, which pnpm's check passes. Its reader puts the default in its place.
- **Test:** tests/install/test_pnpm_goes_on.py
- **Cost:** None.
