# install-hidden-folder-keeps-revoked

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** Under pnpm, `keel install` exited 0 and kept a revoked package that a script had installed in a hidden folder beside its own. `keel check` found it.
- **Cause:** Hidden folders stay, since they may be the user's work, but they were searched only beside a kept build.
- **Fix:** The packages in each hidden folder that stays in pnpm's tree are judged ([design](../what-scripts-leave.md#a-build-in-a-restored-tree)).
- **Test:** `tests/install/test_pnpm_builds.py::test_a_package_in_a_hidden_folder_that_stays_is_judged`
- **Cost:** Each package's folder is listed once more, and hidden folders are walked. Not measured. An install that goes to pnpm whole before keel lays anything does not search them.
- **Attempt to break it:** Held. An independent tester put a revoked package deeper in such a folder, beside a package without scripts, and among the hoisted ones: each was refused, and nothing was deleted. An edited client, an unlisted package, a garbled `package.json` and a loop of links in `.prisma` refused nothing, and the user's files stayed. One in the project's own `node_modules/.cache` passed: install-projects-hidden-folder-keeps-revoked. Its test fails with the source change reverted, and passed three times on busy cores.
