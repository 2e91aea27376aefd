# run-bun-global-keeps-revoked
- **Found by:** an independent tester of the clients.
- **How it showed:** `bun add -g TOOL` exited 0 and kept a revoked dependency of the tool.
- **Cause:** a global command was judged only by its arguments, though Bun keeps global packages as a project with a lockfile.
- **Fix:** that project is judged like any other, before and afterwards. `BUN_INSTALL` is set too: without it the global folder followed
  `XDG_CACHE_HOME` into the vetted folder, which a stop erases. pnpm 10's global tree is judged afterwards. See [the
  design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_buns_global_packages_are_judged_and_lie_outside_the_vetted_folder
- **Cost:** a stopped dependency of one global tool refuses adding another, until it is updated or removed.
- **Attempt to break it:** an independent tester added a global tool again after its dependency was revoked, with npm, pnpm, Yarn 1 and Bun. None
  exited 0.
