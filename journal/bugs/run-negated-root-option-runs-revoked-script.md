# run-negated-root-option-runs-revoked-script

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** The root needed a revoked package, unbuilt and allowed. In a member, pnpm 12's `add --workspace-root=false NAME@OTHER` ran its script, and then keel exited 3. It had been refused before the fix of [run-repair-at-root-runs-members-revoked-script](run-repair-at-root-runs-members-revoked-script.md).
- **Cause:** The option counts whatever its value, so the command is taken to change the root.
- **Fix:** It counts only if it is surely on.
- **Test:** `tests/installers/test_js_builds.py::test_pnpm_runs_no_revoked_script_if_a_member_tells_it_not_to_change_the_root`, which failed before.
- **Cost:** None known.
- **Attempt to break it:** It held, for an independent tester. From a member, pnpm 12's `add` with `-w`, `-Dw`, `--workspace-root` or `--workspace-root=true` moved the root off the revoked release and did not run its script. After the repair in [run-pnpm-global-false-loads-revoked-plugin](run-pnpm-global-false-loads-revoked-plugin.md), so did `--no-workspace-root -w`, and `-w false` was refused without running it.
