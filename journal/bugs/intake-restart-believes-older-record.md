# intake-restart-believes-older-record

- **Found by:** an independent tester
- **How it showed:** Intake started with an empty folder while the feed's host served an earlier state. The older record ended the newer one's hold.
- **Cause:** Each record's date was kept only by the intake node that had read it.
- **Fix:** A hold has the date of each feed's newest record. Intake and the leader both let an op with an older date only add to the hold. A record that changes nothing but its date
  updates the hold without an audit event, which also dates the holds from before the upgrade. See [format 5](../catalog-format-5.md).
- **Cost:** About 15 bytes for each hold and feed. Each advisory's hold is written once more after the upgrade, and whenever its record's date changes. The time is not measured.
- **Test:** tests/intake/test_record_dates.py
- **Attempt to break:** An independent tester found `upgrade-leaves-holds-without-dates`, `intake-older-withdrawal-ends-newer-hold`.
