# operator-full-joined-mirror-cannot-start

- **Found by:** an independent tester
- **How it showed:** A joined mirror that was restarted on a full disk exited 1 at every start.
- **Cause:** It wrote its admission and its certificate anew at each start, and ended if that failed.
- **Fix:** It writes the admission only if that has changed, and runs on its last admission and certificate while it cannot write.
- **Cost:** A certificate is not renewed while the disk stays full.
- **Test:** `tests/faults/test_joined_disks.py`
- **Attempt to break:** An independent tester let a mirror leave and started it on a full disk. It joined again and served, and a file that was then revoked was refused.
