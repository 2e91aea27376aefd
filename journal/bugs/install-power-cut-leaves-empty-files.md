# install-power-cut-leaves-empty-files

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Files that a power cut had emptied were "checked in place".
- **Cause:** Nothing was synced, and the check saw only newer dates.
- **Fix:** Stamps are compared for equality, and no receipt outlives a restart ([design](../what-may-stay-in-a-tree.md#one-receipt)).
- **Test:** `tests/install/test_existing_environments.py::test_a_damaged_package_is_laid_again`, `tests/install/test_existing_modules.py::test_a_damaged_package_is_laid_again`
- **Cost:** A tree that keel did not lay, or laid before a restart, is laid again once.
- **Attempt to break it:** An independent tester deleted the receipts, as a restart voids them, and the wheels were laid again. No power was cut.
