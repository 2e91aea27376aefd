# run-busy-catalog-hides-stop-from-gate

- **Found by:** an independent tester
- **How it showed:** With eight jobs and ongoing publishes, six still loaded an unlisted wheel 40 s after its revocation. The limit was 11 s.
- **Cause:** Each gate drew its own pause, but counted it from the last time that any gate was told. Those with short pauses kept moving that time on.
- **Fix:** The agent draws one pause, and after it tells every gate that was waiting.
- **Cost:** Gates with long pauses ask again more often than they did; not measured.
- **Test:** tests/gate/test_busy_catalog.py
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
