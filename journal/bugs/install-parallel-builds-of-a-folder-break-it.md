# install-parallel-builds-of-a-folder-break-it

- **Found by:** an independent tester.
- **How it showed:** Installs that shared a local setuptools library built it in one `build/` at once. Some said "Verified" with a broken extension.
- **Cause:** Nothing locked the folder.
- **Fix:** The hook's own process locks the folder with a record lock, and also takes uv's lock for it, so it takes turns with keel and with uv, also after a kill of the install. The test checks that lock's name against the real uv.
- **Test:** tests/install/test_build_hooks.py::test_builds_of_one_folder_take_turns
- **Cost:** Builds of one folder wait for each other, with any backend.
