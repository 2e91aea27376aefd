# gateway-paused-mirror-spares-withdrawn-download

- **Found by:** an independent tester
- **How it showed:** While one of a gateway's two mirrors hung, a withdrawn token's download went on for 13 s.
- **Cause:** After one mirror's refusal, the gateway waited for a second opinion until that mirror's timeout.
- **Fix:** It waits one second.
- **Cost:** A valid token is refused if one mirror wrongly refuses it and the next is over a second slower.
- **Test:** `tests/gateway/test_faults.py::test_a_refusal_waits_for_no_second_opinion_that_drags_on`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
