# run-localhost-subdomain-unreachable
- **Found by:** an independent tester of `keel run`.
- **How it showed:** `curl http://app.localhost:PORT` failed with a reset connection.
- **Cause:** curl takes such a name for loopback by itself, but leaves it to a proxy, and the agent asked only the system's resolver.
- **Fix:** the agent takes it for `localhost`, unless the resolver has another address for it, as for a container of that name.
- **Test:** tests/installers/test_passing_on.py::test_a_name_below_localhost_reaches_loopback
- **Cost:** a program that could not resolve such a name without keel now reaches loopback.
- **Attempt to break it:** Ran names in mixed case, with two labels and through a tunnel: each answered as without keel. `--resolve` still outranks it. With a final dot, the name is reached only under keel. Only read: a resolver that has another address. Its test fails without the fix.
