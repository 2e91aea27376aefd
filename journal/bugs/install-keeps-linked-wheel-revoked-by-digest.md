# install-keeps-linked-wheel-revoked-by-digest

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** A wheel that the catalog lacks was installed from a `--find-links` folder, and its digest was then revoked. `keel install` and `keel run -- pip install` exited 0, and it still loaded.
- **Cause:** pip notes no origin for such a wheel, and does not open it again once it is installed.
- **Fix:** The hook in pip notes the digest in the `.dist-info`, and that is judged too ([design](../sequences-of-installs.md#wheels-from-a-folder-of-links)).
- **Test:** `tests/installers/test_python_leftovers.py::test_a_wheel_from_a_folder_of_links_is_judged_by_its_digest_once_installed`
- **Cost:** Each such wheel is read once more (not measured), and `keel check` counts it twice among the packages that it has read. What uv, an earlier release or a pip without keel has installed has no note, and is judged by its digest only [while the wheel is in the folder](install-keeps-linked-wheel-without-note.md).
- **Attempt to break it:** An independent tester tried only wheels without the note: see [that entry](install-keeps-linked-wheel-without-note.md).
