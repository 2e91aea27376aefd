# run-publish-to-ip-address-fails
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** `npm publish` under `keel run` failed its hostname check at an HTTPS registry that was named by its IP address.
- **Cause:** publishing keeps the agent as its proxy, and behind any proxy npm holds such a certificate against "localhost".
- **Fix:** the preloaded script has it checked against the address. An npm that is started by its path with NODE_OPTIONS replaced still needs `--noproxy`.
- **Test:** tests/installers/test_js_hooks.py::test_publishing_to_an_ip_address_checks_the_certificate_against_it
- **Cost:** none known.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
