# install-keeps-linked-wheel-without-note

- **Found by:** a review of the open leads of `keel install`
- **How it showed:** uv had installed a wheel from a folder of links, and its digest was revoked. `keel run -- pip install` kept it, and exited 0.
- **Cause:** Only a hooked pip notes such a wheel's digest.
- **Fix:** A wheel in the folder whose RECORD is the installed one's gives the digest ([design](../sequences-of-installs.md#wheels-from-a-folder-of-links), which also shows why nothing can once the wheel is gone).
- **Test:** `tests/installers/test_python_leftovers.py::test_a_linked_wheel_that_uv_has_installed_is_judged_by_its_digest`
- **Cost:** The folders of links are listed, and each installed wheel in them is read. Not measured.
- **Attempt to break it:** An independent tester tried a wheel with scripts and data, and a damaged neighbour, which held. [A folder that `pip.conf` names](install-keeps-linked-wheel-named-by-settings.md) did not.
