# image-expired-token-is-never-renewed

- **Found by:** an independent tester
- **How it showed:** After upstream answered an expired token with 400, no new image came.
- **Cause:** A token was replaced only after a 401.
- **Fix:** It ends before its `expires_in`, and after any refusal.
- **Cost:** not measured
- **Test:** tests/images/test_pull_through.py::test_a_token_is_renewed_however_upstream_refuses_it
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
