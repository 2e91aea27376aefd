# run-bundle-overrides-ca-without-hook

A Python fails TLS if it sets `session.verify` to its own CA and lacks keel's hook, since requests lets `REQUESTS_CA_BUNDLE` outrank that.

**Narrowed [once](../a-hook-without-pythonpath.md) and [again](../settings-at-exec.md).** keel's library cannot run the hook if keel was installed without a C compiler, or the Python is static or PyPy.
The gate then gives it by `PYTHONPATH`. Under `-I`, `-E` or `-S` it empties the two variables instead, and answers OpenSSL's open of certifi's bundle with keel's
(tests/installers/test_pythonpath.py::test_a_python_without_the_hook_keeps_its_own_ca_and_trusts_the_agent). Doing that for every Python was not built, since the library lets most opens pass unseen.
That leaves PyPy under those options, such a Python as another user or without the gate, and an installer under `--no-gate`. There a session trusts keel's bundle, with every public CA, in place of its own.

| Option | Why not |
|---|---|
| Leave the variable unset, or set it only for installers | requests reads no `SSL_CERT_FILE`, so a tool that keel does not know would not trust the agent, and could install nothing |
| `PYTHONPATH` for the whole command | That was [run-pythonpath-hides-projects-default](../bugs/run-pythonpath-hides-projects-default.md) |
| Add the program's CA to the bundle | keel does not know it |
| Put the hook into each environment, as a `.pth` file | keel would write into environments that it only runs, and into the system's Python |
