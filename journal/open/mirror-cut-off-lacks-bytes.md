# mirror-cut-off-lacks-bytes

- **Found by:** an audit of the caveats in the manual
- **How it shows:** A mirror with a fresh beat that lacks a file, and reaches no node that has it, gives exit 6. P5 allows only refusals for freshness.
- **Why it is open:** No fix is possible. Every mirror would have to hold every file before its publish is saved, and one that is down would then stop all publishes. Holding back its beat until it has the bytes would delay revocations.
- **Test:** `tests/known_bugs/test_core.py`
