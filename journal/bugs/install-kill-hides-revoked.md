# install-kill-hides-revoked

- **Found by:** an independent tester.
- **How it showed:** After a kill, revoked code stayed, `keel check` exited 0 and `keel run` ran it.
- **Cause:** Every `.dist-info` went before any code.
- **Fix:** It is renamed in place, to a suffix that installers ignore and that the check and the gate read, and goes after the code. See [the design](../what-verified-means.md).
- **Cost:** Two more renames for each package.
- **Test:** tests/install/test_whole_or_undone.py::test_revoked_code_is_found_after_a_kill_at_any_step
- **Attempt to break:** An independent tester tried it, and it held.
