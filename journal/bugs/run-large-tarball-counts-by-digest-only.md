# run-large-tarball-counts-by-digest-only

- **Found by:** an independent tester
- **How it showed:** pip ran the build code of a repacked revoked sdist of 65 MiB.
- **Cause:** The archive was left to be judged once unpacked, and the unpacked folder was taken as judged.
- **Fix:** A large tarball is read too if its name or its first member is like a package's.
- **Cost:** Any large `NAME-VERSION.tar.gz` is decompressed once more. Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_large_sdist_counts_as_its_release
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
