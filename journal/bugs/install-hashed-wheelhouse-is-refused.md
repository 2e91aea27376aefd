# install-hashed-wheelhouse-is-refused

- **Found by:** an independent tester of `keel install`
- **How it showed:** A hashed pin from a folder of links was refused as unlisted.
- **Cause:** A pin with a hash was always taken from the catalog.
- **Fix:** If a folder of links has the package and the catalog has no file with that hash, the install goes to pip. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_python_builds.py::test_a_hashed_wheel_may_come_from_a_folder_of_links`
- **Cost:** None known.
- **Attempt to break it:** An independent tester revoked the unlisted wheel by its digest. A fresh install fails, but over an environment that has it already pip exits 0, since it notes no digest. With `--ignore-scripts` the folder of links is still refused.
