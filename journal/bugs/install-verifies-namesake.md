# install-verifies-namesake

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A package of the same name and version from another index stayed under "Verified".
- **Cause:** An installed wheel was told by name, version and tags.
- **Fix:** Without a receipt it is replaced, also where it is built from an sdist ([design](../what-may-stay-in-a-tree.md#one-receipt)).
- **Test:** `tests/install/test_existing_environments.py::test_a_namesake_from_elsewhere_is_replaced`
- **Cost:** A tree that keel did not lay, or laid before a restart, is laid again once.
- **Attempt to break it:** An independent tester installed the namesake from a path. Under pip, [it stayed in place of an sdist](install-verifies-namesake-of-sdist.md).
