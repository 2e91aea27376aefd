# run-stop-of-local-tarball-breaks-bystanders

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** Revoking a local tarball crashed an unrelated tool that ran under `npx`.
- **Cause:** The record did not say in which file such a package had come, so the whole folder was erased.
- **Fix:** It names those files, and only their copies are taken out ([design](../what-is-handed-on.md)).
- **Test:** tests/installers/test_handed_on.py::test_a_stop_of_a_package_without_a_file_of_its_own_spares_a_running_tool
- **Cost:** `.served` is at format 3. What format 2 has noted in this way still erases the folder.
- **Attempt to break it:** An independent tester only read the change.
