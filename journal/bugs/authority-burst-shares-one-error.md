# authority-burst-shares-one-error

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** 19 sound revocations failed with another's error.
- **Cause:** The leader decodes a burst as one request.
- **Fix:** A revocation that does not decode travels alone. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/authority/test_leader_checks.py::test_a_malformed_revocation_fails_no_other_of_its_burst`
- **Cost:** The client decodes each revocation of a burst once; not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
