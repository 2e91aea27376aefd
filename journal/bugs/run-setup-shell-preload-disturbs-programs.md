# run-setup-shell-preload-disturbs-programs

- **Found by:** an independent tester
- **How it showed:** In a `keel setup` shell, a program with AddressSanitizer and its own `__asan_default_options` did not start, and the loader printed an error below `chroot`.
  `uv --version` by its path failed as a user who cannot run keel's Python, below `unshare -pf`, and with a traceback in a deleted folder. All worked under 0.4.0.
  Plain builds with gcc's four sanitizers ran, and so did installers below `unshare -n` and `unshare -Ur`.
- **Cause:** The program's function outranks the library's, a new root lacks the library, and an installer that is handed over needs all that `keel run` needs.
- **Fix:** Such a shell now preloads nothing ([design](../shells-below-the-gate.md)). [Still open](../open/run-setup-shell-preload-disturbs-programs.md) under `--no-gate`.
- **Test:** tests/gate/test_restarting.py, and tests/installers/test_shells.py::test_nothing_is_preloaded_by_a_variable
