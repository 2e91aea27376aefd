# intake-second-node-is-never-asked

- **Found by:** an independent tester
- **How it showed:** With the first of two intake nodes cut off from upstream, every new package exited 6.
- **Cause:** A mirror went on to the next node only after no answer, and a failure is an answer.
- **Fix:** It also asks the next one after a failed target, or 5 s without progress, and passes on the outcome with the fewest failures. An undecided name is no failure.
- **Cost:** While upstream itself fails or is slow, each intake node asks it. A mirror decodes each outcome, which was not timed.
- **Test:** `tests/intake/test_two_nodes.py`
- **Attempt to break:** An independent tester gave two real nodes a refusing proxy, a stalling one, a slow file and an emptied team index; new packages came, and no stranger's did. A known project's new release waits for the second node's poll (`intake-second-node-leaves-listings-old`).
