# image-login-takes-any-password

- **Found by:** an independent tester
- **How it showed:** `skopeo login` at the agent succeeded with any password.
- **Cause:** Pulling needs no login, so `/v2/` answered 200 to everyone.
- **Fix:** If that request has a password, a node is asked whose it is.
- **Cost:** A login needs a node that answers. Pulls send no password there.
- **Test:** tests/images/test_real_clients.py::test_a_login_with_a_wrong_password_fails
- **Attempt to break:** An independent tester logged in with the authority paused, and read manifests with a wrong saved password through skopeo, crane and oras. All worked.
