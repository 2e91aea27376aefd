# authority-resend-revives-token

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `keel admin resend` from a folder's backup granted a withdrawn token again.
- **Cause:** A setting overwrote any earlier one.
- **Fix:** The leader passes over a grant for a withdrawn token. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/authority/test_leader_checks.py::test_a_withdrawal_is_final_and_voids_no_other_setting`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
