# install-bundle-hides-in-extended-header

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** npm 11, pnpm 10 and Yarn 1 unpacked a revoked bundled package, and ran the project's scripts, in 10 of 16 installs with odd pax headers or long names.
- **Cause:** The scan read an extended header in one way: by lines, up to a null byte, and with sizes in plain digits.
- **Fix:** Each installer's reading counts ([design](../reading-odd-tarballs.md#extended-headers)).
- **Test:** `tests/ecosystems/test_odd_tarballs.py::test_each_reading_of_an_extended_header_counts`
- **Cost:** `keel install` refuses a tarball with a newline or a null byte inside a pax path, since installers disagree on that name. Manifests that are already admitted stay as they are.
- **Attempt to break it:** An independent tester only read the design, and tried no further headers.
