# authority-resent-publish-called-rejected

- **Found by:** a lead from testing, reproduced with the client library against real nodes
- **How it showed:** A publish was saved, its answer was lost, and one of its files was revoked. The next attempt made it fail as `rejected`, which means that nothing was published.
- **Cause:** The writer took the last attempt's answer for the fate of all attempts.
- **Fix:** After an attempt without an answer, a rejection is reported as `unknown`, with its reason. See [Commands that others' work overtakes](../overtaken-commands.md).
- **Test:** `tests/stops/test_overtaken_commands.py::test_a_publish_that_lost_its_answer_is_not_called_rejected`
- **Cost:** It still exits 1. A publish that was in fact never saved is also called `unknown` in that case.
- **Attempt to break it:** an independent tester ran `keel publish` through a relay that lost its request or its answer. It succeeded when nothing
  else happened, and after a hold. After a revocation it was `unknown`, and a new publish of those files was `rejected`. After its token was withdrawn
  it was still called `rejected`, although it was saved: [authority-resent-write-called-forbidden](authority-resent-write-called-forbidden.md).
