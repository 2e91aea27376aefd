# gateway-cut-off-mirror-revives-withdrawn-token

- **Found by:** an independent tester
- **How it showed:** While one mirror was cut off, a withdrawn token downloaded through a gateway without end.
- **Cause:** One mirror's yes won, and a mirror answered at any version and under any beat.
- **Fix:** The gateway names its version. A mirror below it, or under an expired beat, answers 503 before it judges the token ([design](../whose-word-admits-a-caller.md)).
- **Cost:** A lagging mirror can delay a refusal by 1 s. Not measured otherwise.
- **Test:** tests/gateway/test_faults.py::test_a_cut_off_mirror_does_not_vouch_for_a_withdrawn_token
- **Attempt to break:** An independent tester tried it, and it held.
