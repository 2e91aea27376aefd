# install-npm-member-is-dropped

- **Found by:** an independent tester of `keel install`
- **How it showed:** Exit 0 without a member whose folder is a link, or that an exclusion's `*` matched across a slash.
- **Cause:** The patterns were not matched as npm does, and a locked member that none named was dropped in silence.
- **Fix:** Patterns follow links and match name by name. A linked member, or a locked one that seems unnamed, sends the install to the installer. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_js_rules.py::test_no_member_of_npms_is_dropped`
- **Cost:** Those installs take the installer's time.
- **Attempt to break it:** An independent tester compared five forms of exclusion with `npm ci`, and found no difference.
