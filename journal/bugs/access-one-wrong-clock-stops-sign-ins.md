# access-one-wrong-clock-stops-sign-ins

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** 4 of 4 sign-ins failed while one replica's clock was 10 minutes off.
- **Cause:** The first healthy replica judged the identity token by its own clock, and its refusal was final.
- **Fix:** A replica whose clock differs from its newest beat answers 503 first. See [Clocks and short-lived tokens](../clocks-and-tokens.md).
- **Test:** `tests/signin/test_clocks.py::test_one_replicas_wrong_clock_stops_no_sign_in_and_no_logout`
- **Cost:** A replica that has only an old beat signs nobody in until the next.
- **Attempt to break it:** An independent tester stepped a lone replica's clock back and forth by 45 and 600 s. Signing
  in worked again within 4 s of each correction.
