# install-pnpm-other-places-name-keels-store

An independent tester showed that a plain `pnpm add` still failed after `keel install` of a project with `sharedWorkspaceLockfile: false`, `modulesDir`, a variable in `storeDir`, or a global virtual store.

## What is fixed

Only the root's `node_modules/.modules.yaml` was given the user's store, and no variable in that was expanded. Now each member's is, in the folder that the settings name (tests/install/test_pnpm_goes_on.py).

## What is open

With `enableGlobalVirtualStore`, the tree itself differs: `keel run` turns that setting off. No name in a file mends that, and no fix was attempted.
