# authority-restore-breaks-backed-up-npm-version

- **Found by:** an independent tester of backups and restores
- **How it showed:** After a restore had lost one npm or Cargo version, no version of that project installed.
- **Cause:** A listing waited for every manifest and page that the catalog named, and could not tell a lost one from one that was withheld.
- **Fix:** The restore marks lost bytes in the catalog. An agent whose listing has waited half a second proves the marks, and goes on without
  what they name. See [a restore starts a new cluster](../a-restore-starts-a-new-cluster.md).
- **Limit:** A version whose manifest a mirror still had stays listed, and fails to download.
- **Test:** tests/cluster/test_lost_bytes.py::test_no_installer_steps_back_from_a_lost_npm_version
- **Attempt to break it:** An independent tester lost the newest version, by a late mirror's merge and again through a second restore. `npm install` took the
  earlier one each time, but needed 16 to 26 s in six runs on a busy machine, against 0.8 s once the file was published again. The cause of that wait is not known.
  An unpinned pip chose the lost wheel and failed after 100 s, which became `authority-lost-file-looks-like-outage`.
