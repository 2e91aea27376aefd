# install-keeps-linked-wheel-named-by-settings

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** `keel run -- pip install` exits 0 with a wheel that is revoked by digest, which uv took from the folder of links that pip.conf names.
- **Cause:** Only options, variables and lists were searched for folders of links.
- **Fix:** pip's settings are searched too ([design](../sequences-of-installs.md#wheels-from-a-folder-of-links)).
- **Test:** `tests/installers/test_python_leftovers.py::test_a_linked_wheel_that_uv_has_installed_is_judged_by_its_digest`
- **Cost:** pip's settings are read once more, not measured.
- **Attempt to break it:** An independent tester tried `PIP_CONFIG_FILE`, a list on several lines, a `file:` address, a relative path and CRLF. Each was refused.
