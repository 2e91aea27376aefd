# restore-revives-withdrawn-token

- **Found by:** a review of the specifications
- **How it showed:** A token that was withdrawn with `admin.toml` alone worked again after a restore from the backup alone. `keel admin resend` even issued it again.
- **Cause:** Only the lost catalogs knew of the withdrawal.
- **Fix:** The machine notes it in `KEEL_HOME`, and in the cluster's folder if `admin.toml` lies there. `keel admin resend` repeats those, also without a folder. If that machine and every node are lost, nothing is left that knows.
- **Test:** tests/cluster/test_backups.py::test_a_token_withdrawn_without_the_folder_stays_so_after_a_restore
- **Status:** Only narrowed. [Still open](../open/restore-revives-withdrawn-token.md): the token works until `keel admin resend`, and for good if that machine is lost too.
