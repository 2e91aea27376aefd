# install-keeps-revoked-wheel

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A revoked wheel's files stayed as those of another wheel of the release.
- **Cause:** An installed wheel was told by name, version and tags.
- **Fix:** It stays only with a receipt of the chosen file's digest ([design](../what-may-stay-in-a-tree.md#one-receipt)).
- **Test:** `tests/install/test_existing_environments.py::test_a_revoked_wheel_is_not_taken_for_another_of_its_release`
- **Cost:** A tree that keel did not lay, or laid before a restart, is laid again once.
- **Attempt to break it:** An independent tester revoked an installed wheel by its digest: alone, beside an sdist, and beside another wheel with the install going to pip or uv. Each run exited 3.
