# authority-cut-off-trial-posts-to-webhooks

A trial restore that cannot reach the original's replicas, or that shares an address with it, posts its stops and alarms to the original's webhooks.

Such a trial has the same backup, keys and commands as a real recovery, and gets the same answers, so keel cannot tell them apart.

| Option | Against |
|---|---|
| Every restore is silent until the operator says otherwise, as for the stores | A real recovery by the earlier manual would tell nobody of revocations and alarms |
| An option that declares a trial | Not built. It would close this for those who give it |
| **Be silent if the original still serves** | Built. It leaves these cases |

`tests/known_bugs/test_recovery.py` shows it.
