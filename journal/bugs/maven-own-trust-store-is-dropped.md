# maven-own-trust-store-is-dropped

- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** A build could not reach a server whose CA was in Java's own trust store.
- **Cause:** The store that keel gave Java had only `SSL_CERT_FILE`.
- **Fix:** It also has the store that the user's options name, or else Java's `cacerts`. See [the design](../valid-builds.md).
- **Test:** tests/installers/test_jvm_settings.py::test_java_still_trusts_what_its_own_store_has
- **Cost:** The agent reads that store once; not measured. It still verifies repositories by `SSL_CERT_FILE` alone.
- **Attempt to break it:** An independent tester named eight odd or damaged stores, each with three passwords. None failed `keel run`.
