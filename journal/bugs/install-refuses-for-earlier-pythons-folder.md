# install-refuses-for-earlier-pythons-folder

- **Found by:** an independent tester.
- **How it showed:** A revoked package in the `lib/python3.9` that an upgraded environment still had made every install exit 3, though its Python could not load it.
- **Cause:** The fix of install-lib64-keeps-revoked judged every folder that looks like a site folder.
- **Fix:** The folder of another version is left out, if `pyvenv.cfg` and the link to Python agree on the current one and no link leads there. In doubt it is still judged. `keel check` still reports it.
- **Cost:** Not measured.
- **Test:** tests/install/test_what_stays.py::test_an_earlier_pythons_folder_counts_only_if_it_is_still_searched
- **Attempt to break:** An independent tester tried it, and it held.
