# authority-lone-replica-old-disk-undoes-revocation

- **Found by:** an independent tester
- **How it showed:** After a reboot on older copies of its own and its mirror's data folders, the only replica signed again, and a revoked file installed.
- **Cause:** The only trace of the later history was the marker, which lasts as long as the boot.
- **Fix:** A single replica also notes its last applied entry in `$XDG_STATE_HOME/keel`, and raises the alarm if its log ends before that. This marker never vouches for a disk, so it does no harm if it goes back too. A machine that is rolled back whole, with all its mirrors, is the same as it was at that earlier time, so nothing on it can tell.
- **Cost:** One unsynced write for each entry of a single replica; not measured. Its unit needs two more lines, and `keel status` warns until it has them. The script of `authority-renewed-root-hides-lost-history` needed this bug for its set-up. Its test erases both markers.
- **Test:** `tests/cluster/test_restarts.py::test_a_lone_replica_on_an_older_disk_signs_nothing_and_says_so`
- **Attempt to break:** An independent tester found `authority-unwritable-lasting-marker-is-silent`.
