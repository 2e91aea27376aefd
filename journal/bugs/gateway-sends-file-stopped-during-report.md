# gateway-sends-file-stopped-during-report

- **Found by:** a review of the code
- **How it showed:** A file was revoked while the gateway waited for a mirror to take the record of its download. The gateway knew of the revocation, and sent
  the file.
- **Cause:** After the wait it checked only that a beat was fresh.
- **Fix:** See [the agent's bug of this kind](agent-sends-without-judging-again.md).
- **Cost:** Not measured.
- **Test:** tests/agent/test_last_decision.py::test_a_file_that_is_revoked_while_a_gateway_reports_it
- **Attempt to break:** An independent tester only read it.
