# install-npmrc-escapes-and-mark-are-misread

- **Found by:** an independent tester of the fix of install-npmrc-lines-are-dropped
- **How it showed:** `keel install` exited 0 with the development dependencies that `npm ci` leaves out. `omit=dev` was in a file whose path had `\#` and `\;` in `.npmrc`, or below a first line of a byte order mark and `[name]`.
- **Cause:** Escapes stayed in a value. The mark was taken off before sections were looked for, while for npm it makes that line a key.
- **Fix:** Both are read as npm's `ini` reads them.
- **Test:** `tests/install/test_js_trees.py::test_a_path_in_npms_settings_may_have_escaped_signs` and `test_npms_settings_count`
- **Cost:** None known. Only npm was compared, and pnpm's settings have the same reader.
- **Attempt to break it:** Held. An independent tester gave ten files with marks, escapes, quotes and sections to keel's reader and to `config get`. npm and pnpm 10 agreed with keel on all. pnpm 12 keeps escapes and comments in a registry's address and ignores sections. `keel install` takes none of pnpm 12's settings for the tree from that file. Its tests fail with the source change reverted, and passed three times on busy cores.
