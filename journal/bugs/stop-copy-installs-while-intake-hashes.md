# stop-copy-installs-while-intake-hashes

- **Found by:** an independent tester
- **How it showed:** With a feed of 20,000 records, 7 of 12 copied wheels were fetched 90 s after their originals were held.
- **Cause:** Only the digest tied a Python archive to its original, and hashing a whole feed takes hours.
- **Fix:** A wheel or an sdist is stopped with the release that its own metadata names, as an npm tarball is.
- **Cost:** A second pass over an archive whose metadata disagrees with its name.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_python_archive_is_stopped_with_the_release_that_its_metadata_names`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
