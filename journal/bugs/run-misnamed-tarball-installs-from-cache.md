# run-misnamed-tarball-installs-from-cache

- **Found by:** an independent tester
- **How it showed:** A revoked npm version whose `package.json` states another was installed by Bun from the private cache, and ran.
- **Cause:** It stayed there, and the gate knew Bun's copies only by what they state.
- **Fix:** A stop takes it out by the name of its folder, and the gate counts that name too.
- **Cost:** Not measured.
- **Test:** tests/installers/test_eviction.py::test_a_tarball_that_states_another_version_leaves_buns_cache
- **Attempt to break:** An independent tester tried it, and it held.
