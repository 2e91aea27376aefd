# run-repair-runs-revoked-script-of-other-copy
- **Found by:** an independent tester of the fixes to `keel run` and `keel setup`
- **How it showed:** With a revoked package unbuilt and allowed, pnpm 12 or Bun ran its script in `remove NAME`, `add NAME@OTHER` or `update NAME`, if an alias or another member kept it. Bun's `remove` exited 0. pnpm 12 also ran it in `remove` of another package, if the user's config.yaml or a hook allowed it.
- **Cause:** Naming a package excused it unless two folders needed it by that name. Only the project's own settings were read.
- **Fix:** Every need must be one that the command changes. The user's settings are read, and a hook counts as allowing all. See [the design](../scripts-of-installed-packages.md).
- **Test:** tests/installers/test_js_builds.py::test_naming_a_package_is_no_excuse_for_its_copy_under_another_name, ::test_naming_a_package_is_an_excuse_only_in_the_member_that_needs_it, ::test_an_update_by_bun_is_no_excuse_for_another_members_copy and ::test_a_script_that_is_allowed_elsewhere_does_not_run_in_a_repair
- **Cost:** While a stopped package is unbuilt, more repairs need `node_modules` deleted: in a project with such a hook, and with a `--filter` that is no plain name. Bun's `update` needs `-r` if another member has the package too.
- **Attempt to break it:** An independent tester ran 17 repairs in workspaces of pnpm and Bun, before and after the fix, with `-C`, `--cwd`, `-r` and filters, and ordinary updates with a hook and with empty or garbled user's settings. It held, but for [pnpm's `-w` in a member](run-repair-at-root-runs-members-revoked-script.md). Its tests fail with the source change reverted, and passed three times on busy cores.
