# agent-sends-without-judging-again

- **Found by:** an independent tester
- **How it showed:** A tarball was revoked while its manifest was slow to come. The agent refused it to others, and then sent it to the first caller. A gateway
  did the same while it reported a download.
- **Cause:** Each judged the file, waited for something else, and sent it.
- **Fix:** `FinalCheck` judges a file and what it bundles by one beat. `keel fetch`, `keel install`, the agent and the gateway run it after their last wait, and
  the agent before each chunk too. A gateway whose catalog changed during a report makes a small answer anew. Metadata is judged again after it has been read.
- **Cost:** Not measured. The check asks nothing of a mirror while the catalog is unchanged.
- **Test:** tests/agent/test_last_decision.py
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
