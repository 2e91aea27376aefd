# image-advisory-is-dropped-in-silence

- **Found by:** an independent tester
- **How it showed:** A record of malware that named an image held nothing, and raised no alert.
- **Cause:** Images counted among the ecosystems that keel does not serve.
- **Fix:** A record that names an image or a plain file raises an alert that says what to revoke.
- **Cost:** None.
- **Test:** tests/intake/test_osv.py::test_a_record_about_what_no_advisory_holds_is_a_flaw
- **Attempt to break:** None yet.

That advisories hold no images was looked at again, and is no wrong result. OSV defines no ecosystem for images, so a record has no versions or ranges that mean anything for one, and the name in
its package URL lacks the registry. Such a record raises an alert with the command to run, and nothing calls the image checked against advisories.
