# access-withdrawn-token-finishes-write

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A revocation whose body arrived 5 s after its token's withdrawal was saved.
- **Cause:** The token was looked up only before the body.
- **Fix:** It is looked up again after the body, and before the first part is saved. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/authority/test_leader_checks.py::test_a_write_whose_body_arrives_after_its_tokens_withdrawal_is_refused`
- **Cost:** Two more look-ups for each write; not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
