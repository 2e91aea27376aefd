# rollout-client-installs-for-its-own-c-library

- **Found by:** an independent tester.
- **How it showed:** On musl the self-contained client laid npm's `-gnu` builds, and on glibc 2.28 a wheel for 2.34. It said "Verified".
- **Cause:** keel asked its own process for the C library, and the client brings its own.
- **Fix:** The environment's Python is asked, and its answer is kept only while the loader's cache and variables are the same. For npm and pnpm keel reads `/usr/bin/ldd`, as they do, or else looks for musl's loader. A Python for musl before 3.11, whose triplet says `gnu`, now goes to the installer too.
- **Test:** tests/bundle/test_client.py::test_on_musl_it_lays_npms_builds_for_musl and test_it_takes_the_wheels_for_the_c_library_of_the_environments_python
- **Cost:** None.
