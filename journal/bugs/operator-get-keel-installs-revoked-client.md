# operator-get-keel-installs-revoked-client

- **Found by:** an independent tester
- **How it showed:** While one mirror was cut off, get-keel.sh unpacked a revoked client in every job.
- **Cause:** The script passed over each 410, and a mirror served blobs under an expired beat to callers who verify none.
- **Fix:** Such callers get 503 under an expired beat, and the script ends at the first 410 ([design](../whose-word-admits-a-caller.md)).
- **Cost:** curl and other plain callers get no blobs once the authority has been away for `max-age`.
- **Test:** tests/cluster/test_get_keel.py::test_a_cut_off_mirror_hands_out_no_revoked_client
- **Attempt to break:** An independent tester tried it, and it held.
