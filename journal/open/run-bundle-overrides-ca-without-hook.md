# run-bundle-overrides-ca-without-hook

A Python under `-I`, or with `PYTHONPATH` replaced, fails TLS if it sets `session.verify` to its own CA.

requests lets `REQUESTS_CA_BUNDLE` outrank that. [keel's hook undoes it](../bugs/run-bundle-overrides-sessions-ca.md), but such a Python does not load the hook.

| Option | Why not |
|---|---|
| Leave the variable unset | requests reads no `SSL_CERT_FILE`, so a tool without the hook would not trust the agent |
| Add the program's CA to the bundle | keel does not know it |
| Put the hook into each environment, as a `.pth` file | keel would write into environments that it only runs, and into the system's Python |

None was built.
