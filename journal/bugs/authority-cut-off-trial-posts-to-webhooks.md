# authority-cut-off-trial-posts-to-webhooks

- **Found by:** an independent tester
- **How it showed:** A trial restore that could not reach the original's replicas, or that shared an address with it, posted its stops and alarms to the original's webhooks.
- **Cause:** A restore was silent only if it found the original serving. A trial has the same backup, keys and commands as a recovery, so nothing else tells them apart.
- **Fix:** Every restore is silent until `keel admin take-over`, as for the stores, and the probe is gone. The restore says so, and `keel status` warns until then. The stops that were saved meanwhile are then posted.
- **Rejected:** Letting `keel admin resend` end the silence, which would have kept the earlier steps working. A drill runs that step too.
- **Test:** `tests/cluster/test_separate_restores.py`
