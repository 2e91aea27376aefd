# install-lib64-keeps-revoked

- **Found by:** an independent tester.
- **How it showed:** The install of a fixed version said "Verified", and Python imported the revoked one from `lib64`.
- **Cause:** `lib` was taken for the only site folder.
- **Fix:** An environment with a second site folder goes to its installer. Every site folder is judged, before the change or after the installer. See [the design](../what-verified-means.md).
- **Cost:** Such environments lose keel's own install. A stopped package that no requirement names now gives exit 3.
- **Test:** tests/install/test_what_stays.py::test_a_revoked_release_in_lib64_does_not_pass
- **Attempt to break:** An independent tester found `install-verifies-beside-importable-revoked`, `install-refuses-for-earlier-pythons-folder`.
