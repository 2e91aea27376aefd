# maven-profile-property-hides-local-repository

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** `mvn -Pci` took a revoked jar from a `file:` repository whose address was that profile's property.
- **Cause:** Only the properties of default profiles were known.
- **Fix:** Each profile's value counts. What Maven has copied into its cache is also judged when it ends. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `profile_repository`.
- **Cost:** A stopped file in an inactive profile's folder refuses the build.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
