# operator-removed-mirrors-host-cannot-join

- **Found by:** an independent tester
- **How it showed:** A mirror that joined on the host of a removed one was admitted, with a certificate that nobody accepted. A new join token did not help.
- **Cause:** The intermediate CA excludes the fixed hosts, and was not renewed when one went. `remove-mirror` cannot do that, since it takes no offline key.
- **Fix:** `join-token` renews it whenever it has the CA's key. The leader refuses an excluded host, and says what to do. That covers a subdomain of a fixed host too, which X.509 cannot allow while it excludes the host.
- **Cost:** Such a host needs one `join-token --offline`.
- **Test:** `tests/cluster/test_joining_changes.py::test_a_mirror_joins_on_the_host_of_a_removed_one`
- **Attempt to break:** An independent tester read the change and saw its test pass, and tried no other input.
