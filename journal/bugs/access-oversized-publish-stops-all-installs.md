# access-oversized-publish-stops-all-installs

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After one publish with a 66 MiB `origin`, no mirror got another beat.
- **Cause:** The leader counted files and not bytes, and copied that field unchecked.
- **Fix:** It limits the field and each leaf, and ends a part by bytes too. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/authority/test_leader_checks.py::test_an_op_that_is_too_large_is_rejected`
- **Cost:** Each changed leaf is encoded once more; not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
