# install-store-keeps-stopped

- **Found by:** an independent tester of the clients
- **How it showed:** A held package, and one that bundles a revoked one, stayed in the store.
- **Cause:** A refusal erased only revoked digests, and the agent did not look at bundles.
- **Fix:** A refusal erases what it names and what bundles that, and the agent judges what stored packages bundle ([design](../sequences-of-installs.md#the-store)).
- **Test:** `tests/install/test_unusual_projects.py::test_the_store_keeps_no_stopped_package`
- **Cost:** A refusal reads every table of the store. Not measured.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
