# install-hashed-wheelhouse-is-refused

- **Found by:** an independent tester of `keel install`
- **How it showed:** A hashed pin from a folder of links was refused as unlisted.
- **Cause:** A pin with a hash was always taken from the catalog.
- **Fix:** If a folder of links has the package and the catalog has no file with that hash, the install goes to pip. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_python_builds.py::test_a_hashed_wheel_may_come_from_a_folder_of_links`
- **Cost:** None known.
