# image-advisory-is-dropped-in-silence

- **Found by:** an independent tester
- **How it showed:** A record of malware that named an image held nothing, and raised no alert.
- **Cause:** Images counted among the ecosystems that keel does not serve.
- **Fix:** A record that names an image or a plain file raises an alert that says what to revoke.
- **Cost:** None.
- **Test:** tests/intake/test_osv.py::test_a_record_about_what_no_advisory_holds_is_a_flaw
- **Attempt to break:** None yet.
