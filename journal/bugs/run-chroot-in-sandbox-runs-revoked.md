# run-chroot-in-sandbox-runs-revoked

- **Found by:** a developer, while fixing run-sandboxed-install-keeps-revoked
- **How it showed:** A sandbox mounted a project below a folder, and changed its root to that. Node ran a revoked package there, exit 0.
- **Cause:** The gate put `/proc/PID/root` before the kernel's name of a file. After a `chroot` that name still has the new root in it, so the folder was absent, and counted as clean.
- **Fix:** Both loops take the root's own name off first, and so does the agent for an installer's working folder. The check of an installer's proxy now reads the sandbox's files too.
- **Cost:** One `readlink` for each file that only a sandbox has. Not measured.
- **Test:** tests/gate/test_loop.py::test_a_file_is_found_below_a_chroot_among_other_mounts, and tests/installers/test_sandboxes.py::test_a_project_is_judged_below_a_sandboxs_chroot
- **Attempt to break:** An independent tester tried it, and it held.
