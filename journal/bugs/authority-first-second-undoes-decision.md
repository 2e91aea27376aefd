# authority-first-second-undoes-decision

- **Found by:** an independent tester
- **How it showed:** A release whose first request took 0.8 s ended a hold that was saved after it had started.
- **Cause:** Any version that a replica named within a second counted as that of the command's start.
- **Fix:** A replica's status gives the age of each version of the last second. The command takes the newest that is older than its own wait. If only a slow
  answer makes a version look later, it asks again. Replicas of earlier releases give no ages, and are read as before.
- **Cost:** Not measured.
- **Test:** tests/stops/test_seen.py, whose helper no longer lets a second pass before the later decision
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
