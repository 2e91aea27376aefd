# install-bundle-hides-in-file-content

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** npm and pnpm unpacked a revoked bundled package, and ran the project's scripts, before `keel run` refused.
- **Cause:** The scan skipped a file's content after headers that installers read differently, a regression. It also never read a name past its null byte.
- **Fix:** Such headers are not plain, and the longer name counts too ([design](../reading-odd-tarballs.md)).
- **Test:** `tests/ecosystems/test_odd_tarballs.py::test_a_header_that_installers_read_in_two_ways_hides_no_member`
- **Cost:** None known. Manifests that are already admitted stay as they are.
- **Attempt to break it:** An independent tester ran its forms again, which hold, and tried further odd extended headers with npm, pnpm, Yarn 1 and Bun, though not each with each. Six hid a bundle in [an older way](install-bundle-hides-in-extended-header.md).
