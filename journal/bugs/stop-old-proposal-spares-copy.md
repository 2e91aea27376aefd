# stop-old-proposal-spares-copy

- **Found by:** an independent tester
- **How it showed:** A revocation that awaited a second person at the upgrade did not hold the same bytes under another name.
- **Cause:** The migration only raised the format.
- **Fix:** A resumable pass sweeps each waiting revocation once. It has its own marker, since catalogs have reached format 4 without it.
- **Cost:** One pass over the holds, beside writes, in clusters that have had the second-person rule. Not measured.
- **Test:** tests/migration/test_old_rights.py::test_an_old_waiting_revocation_holds_the_same_bytes_under_other_names
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
