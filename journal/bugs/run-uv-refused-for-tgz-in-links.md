# run-uv-refused-for-tgz-in-links
- **Found by:** an independent tester of the clients
- **How it showed:** `uv pip install` was refused for a revoked npm tarball in its folder of links.
- **Cause:** A constraint was made only for an archive that is known as a Python release.
- **Fix:** Such a `.tgz` gets a constraint for each way to read its name, and is still refused where something names it. See [the design](../vetting-what-was-refused.md).
- **Test:** tests/installers/test_as_without_keel.py::test_uv_passes_over_a_stopped_npm_tarball_in_a_folder_of_links
- **Cost:** A Python release of the same name and version is kept from that command too.
- **Attempt to break it:** Put revoked npm tarballs that also build as Python projects among the links, one scoped and one renamed. `install` and `sync` of another package worked. Six ways to ask for one, such as by name, through a parent and by an override, were refused. `uv pip compile` is refused, as it is for a stopped wheel there. Its test fails without the fix.
