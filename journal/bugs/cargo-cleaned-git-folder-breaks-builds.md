# cargo-cleaned-git-folder-breaks-builds

- **Found by:** an independent tester of the clients.
- **How it showed:** After `rm -rf ~/.cargo/git`, builds failed with "File exists".
- **Cause:** Keel's home kept a link that led nowhere.
- **Fix:** Such links are removed. See [the design](../valid-builds.md).
- **Test:** tests/cargo/test_unusual_work.py::test_cargos_git_folder_may_be_cleaned
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
