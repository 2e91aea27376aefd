# install-removed-package-still-imports

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A removed package imported as an empty namespace.
- **Cause:** pytest's bytecode kept its `__pycache__`, and so its folder.
- **Fix:** For `uv.lock`, a `__pycache__` goes whole, as under uv ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_environments.py::test_a_removed_package_is_gone`
- **Cost:** None known.
- **Attempt to break it:** An independent tester switched between two real projects under uv, and found nothing left over.
