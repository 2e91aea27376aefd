# run-very-deep-folder-is-denied

- **Found by:** an independent tester.
- **How it showed:** A program that made and entered folders one at a time was denied once their whole path was over 4,095 bytes.
- **Cause:** The kernel names no such file, and the judges go by paths.
- **Fix:** The gate walks up by descriptors to the nearest folder that has a path. The call goes on if no folder on the way has a name that may lead to packages, and that folder lies in no package.
  Packages, archives, links and renames are still denied there, and the message now states the limit. Judging those would need every reader in the agent to work by descriptors.
- **Tests:** the last two in tests/gate/test_table.py.
