# access-unverified-address-signs-in

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A member signed in under a colleague's address, which UserInfo called unverified.
- **Cause:** UserInfo was read only if the ID token lacked the name or the groups.
- **Fix:** It is also read when the token lacks `email_verified`. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/signin/test_rules.py::test_an_address_that_only_user_info_calls_unverified_is_refused`
- **Cost:** One more request to such providers for each sign-in.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
