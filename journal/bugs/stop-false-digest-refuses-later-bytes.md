# stop-false-digest-refuses-later-bytes

- **Found by:** the author of [Stopping every copy](../stopping-every-copy.md#a-false-digest)
- **How it showed:** An upstream stated the digest of a wheel that was published here only later. Its file was revoked, and the wheel was refused for good.
- **Cause:** A stated digest that no other listed file had got a tombstone unchecked.
- **Fix:** The write that revokes the file holds that digest. Intake then hashes the file, and the hold becomes a tombstone or ends. `keel revoke` waits up to 3 s for that. If the file cannot be had, the hold stays, and a person can end it or revoke the `sha256:`.
- **Tried earlier:** Setting the digest aside until it is hashed. With intake down, the real bytes were then not stopped.
- **Why a person's hold:** It covers what is published here, `keel release` ends it, and a merge keeps it. A hold that is passed on from a file cannot be released. The entry takes the form that a disputed digest already had, so no format changes.
- **A trap:** Wrong bytes alone do not show that the statement was false, since a maintenance page with status 200 has wrong bytes too. They count only if they are a whole archive, or have the listed size.
- **Cost:** One download for each revoked file that was only listed. Such files take the ordinary path in a revocation of 5,000 targets or more.
- **Test:** `tests/intake/test_stated_digests.py`
- **Changed tests:** Two in `tests/intake/test_admission.py` required that a revoked file is never downloaded. They now require that it is never admitted, and that its bytes are refused. The model test of `tests/stops/test_deferral.py` leaves out the version in which that hold was placed, which its two ways reach at different times.
