# access-logout-leaves-token-valid

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With one replica's clock ahead, `keel logout` exited 0 and the token still worked.
- **Cause:** One 401 was taken to mean that it had ended.
- **Fix:** It takes a saved logout or a majority of 401s. See [Clocks and short-lived tokens](../clocks-and-tokens.md).
- **Test:** `tests/signin/test_clocks.py::test_one_replicas_wrong_clock_stops_no_sign_in_and_no_logout`
- **Cost:** Logging out an ended token asks two replicas of three.
- **Attempt to break it:** An independent tester signed two people in, revoked under the second-person rule and signed
  out, with the commands of this release and of 0.3.0 and with either leading, and found nothing. Aliases and repeated
  sign-ins were only read.
