# image-revocation-misses-copies-in-silence

- **Found by:** an independent tester
- **How it showed:** A revocation whose configuration or layer the leader could not read reached no copy, and reported success.
- **Cause:** A failed read counted as having no copies.
- **Fix:** New manifests need no read. For an older one the command exits 6 and names the digest to stop. For a layer it says that other compressions are not stopped.
- **Cost:** None known.
- **Test:** tests/images/test_stops_of_copies.py::test_a_manifest_of_an_earlier_release_is_read_or_the_command_says_so
