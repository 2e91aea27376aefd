# run-repair-at-root-runs-members-revoked-script

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** In a member that needs a revoked package, unbuilt and allowed, pnpm 12's `add -w NAME@OTHER` ran its script, and then keel exited 3. If only the root needed it, that command and `remove -w` were refused; the latter had worked before run-repair-runs-revoked-script-of-other-copy.
- **Cause:** The command was taken to change the member that it ran in.
- **Fix:** With `-w` it changes the root, and the members that a filter names.
- **Test:** `tests/installers/test_js_builds.py::test_pnpm_changes_only_the_root_if_a_member_tells_it_to`
- **Cost:** None known.
- **Attempt to break it:** Held for `-w`, with one regression. An independent tester ran ten commands of pnpm 12 and Bun in a member, before and after the fix. `-Dw`, `-w` with a filter or `-r`, and `remove -w` ran no revoked script, and those that repair the project went through. [`--workspace-root=false` now runs one](run-negated-root-option-runs-revoked-script.md). Its test fails with the source change reverted, and passed three times on busy cores.
