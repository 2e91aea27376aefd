# agent-write-fails-in-brief-stall

- **Found by:** an independent tester
- **How it showed:** While two of three replicas froze for 5 s, an upload through an agent failed after 2 s.
- **Cause:** The replicas were sought once for each write, and only from a mirror's list. Since `client-one-replicas-list-gets-write-token`, a majority has to answer.
- **Fix:** They are sought until the timeout, with growing pauses, and the last list that a majority signed is asked too. A refused token ends the search at once.
- **Cost:** Without a majority, such a write fails after 30 s instead of 2 s.
- **Test:** `tests/agent/test_publishing.py::test_the_replicas_are_asked_again_and_are_remembered`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
