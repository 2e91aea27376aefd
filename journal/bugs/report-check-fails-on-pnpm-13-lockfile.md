# report-check-fails-on-pnpm-13-lockfile

- **Found by:** an independent tester of 0.4.0
- **How it showed:** A lockfile in pnpm's format 13 was unread, and its revoked package not named.
- **Cause:** Its entries have no `resolution`.
- **Fix:** The parser gives them the form of format 9.
- **Test:** `tests/intake/test_check_origins.py::test_each_layout_of_pnpm_is_read`
- **Cost:** None.
- **Again in 0.5.0:** The script failed since `keel check` took a registry in `KEEL_PLACEHOLDERS` for a private one, and so compared no hash with the catalog's. Such an origin now counts as public
  (`test_a_lockfile_is_judged_though_the_machine_names_a_placeholder`, in the same file).
