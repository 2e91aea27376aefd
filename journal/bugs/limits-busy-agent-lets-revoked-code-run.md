# limits-busy-agent-lets-revoked-code-run

- **Found by:** an independent tester
- **How it showed:** Beside 50 busy jobs, with a healthy mirror, a job loaded revoked packages.
- **Cause:** A verdict that was 10 s late counted as an outage, and then every question got 0.3 s for the next 30 s.
- **Fix:** A question waits while any mirror answers, and only the time in which the agent was free counts as silence. The short wait ends with the first answer of a mirror's. See [the gate's third answer](../the-gates-third-answer.md).
- **Test:** tests/gate/test_patience.py
- **Cost:** A mirror that gives beats and no proofs holds a question up for the client's whole timeout.
