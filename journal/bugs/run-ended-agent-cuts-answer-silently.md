# run-ended-agent-cuts-answer-silently

- **Found by:** an independent tester.
- **How it showed:** When the agent was killed, curl exited 0 with a part of an answer that had no length.
- **Cause:** The proxy asked for a reset only after an error.
- **Fix:** It asks at the start, and takes that back once the kernel has the last byte.
- **Test:** tests/installers/test_other_traffic.py::test_an_answer_that_the_agents_end_cuts_is_seen_to_be_cut
- **Cost:** None known.
