# install-npmrc-lines-are-dropped
- **Found by:** an independent tester of the files and arguments that users write.
- **How it showed:** with `"omit" = "dev"` in .npmrc, or `omit=dev` below a line such as `[todo] look again`, `keel install` exited 0 with
  the development dependencies that `npm ci` leaves out.
- **Cause:** quotes were taken off values only, and any line that started with `[` counted as a section.
- **Fix:** keys are read as values are, and a section is a whole line in brackets, as in npm's `ini`. `keel check` uses the same reader.
- **Test:** `tests/install/test_js_trees.py::test_npms_settings_count`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester compared the reader with npm's `ini` on 27 odd lines. They differ only for an escaped `\;` in a value, and for a section right after a byte order mark. Both are fixed since: install-npmrc-escapes-and-mark-are-misread.
