# import-given-back-copies-stay-own

- **Found by:** an independent tester
- **How it showed:** After `keel give-back`, imported copies of public releases installed although upstream had removed them, passed `deny-severity`, and never came back once deleted.
- **Cause:** Every file became an own build.
- **Fix:** The command compares the files with upstream's, and names the copies in its write. Running it again mends a name that 0.6.0 gave back. A version that also has an own file stays own.
- **Test:** tests/intake/test_own_builds.py::test_true_copies_are_given_back_as_upstreams
- **Cost:** A leader of 0.6.0 rejects a give-back that names copies.
