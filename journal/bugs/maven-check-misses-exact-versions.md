# maven-check-misses-exact-versions
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A revoked plug-in, extension, profile's dependency or `[1.0]` gave exit 0.
- **Cause:** The check took only the dependencies of the default profiles.
- **Fix:** It takes every exact version, under the properties of each profile. See [the design](../check-all-clears.md).
- **Test:** tests/maven/test_check.py::test_it_finds_every_exact_version_in_a_pom
- **Cost:** A version that is only managed, or is in an inactive profile, is reported too.
- **Attempt to break it:** An independent tester only read the change, and saw no fault.
