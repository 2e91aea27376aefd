# run-bundle-overrides-ca-without-hook

A Python fails TLS if it sets `session.verify` to its own CA and lacks keel's hook, since requests lets `REQUESTS_CA_BUNDLE` outrank that.

**[Narrowed](../a-hook-without-pythonpath.md)** to where keel's library cannot run the hook: keel was installed without a C compiler, or the Python is static, or PyPy, or is an installer under `--no-gate`.
In 0.5.0 the first three had the hook, unless they ignored or replaced `PYTHONPATH`. They now fail with an error, where other programs silently imported other code.

| Option | Why not |
|---|---|
| Leave the variable unset, or set it only for installers | requests reads no `SSL_CERT_FILE`, so a tool that keel does not know would not trust the agent, and could install nothing |
| `PYTHONPATH` where there is no library | That was [run-pythonpath-hides-projects-default](../bugs/run-pythonpath-hides-projects-default.md) |
| Add the program's CA to the bundle | keel does not know it |
| Put the hook into each environment, as a `.pth` file | keel would write into environments that it only runs, and into the system's Python |
