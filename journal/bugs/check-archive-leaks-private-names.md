# check-archive-leaks-private-names

- **Found by:** the author, while looking for the mistake of `check-deep-list-without-git-leaks-private-name` elsewhere.
- **How it showed:** `keel check layer.tar.gz` asked the public upstream for the Python pins and installed packages in the archive, although its list or its `pip.conf` named another index.
- **Cause:** Their indexes were sought around the archive, after its unpacked folder had been deleted.
- **Fix:** They are read while it is unpacked, from every folder in it, and go with the pins.
- **Cost:** Such an archive exits 1 while the catalog lacks one of those packages, as its folder does. Settings in another layer are not seen.
- **Test:** tests/intake/test_check_as_install.py::test_the_settings_in_an_archive_hold_for_its_packages
- **Attempt to break:** An independent tester found `check-archives-project-leaks-private-name`. An independent tester tried eight archives and found `check-archives-project-leaks-private-name`.
