# check-passes-pin-in-a-variable-named-python

- **Found by:** an independent tester.
- **How it showed:** `keel check` exited 0 on a setup.py with `IPYTHON = "ipython==1.0"`, or with that pin in a JSON text, though the release was revoked. It came with a fix since 0.6.0.
- **Cause:** Every text whose name had "python" in it was passed over, and all between braces was taken for a field to fill in.
- **Fix:** Only a bare specifier under a name for Python's own version is passed over. Braces around a pin or an address are no field.
- **Test:** tests/ecosystems/test_written_pins.py::test_a_version_that_is_written_out_is_found_and_no_other
- **Cost:** `"evil==1.0" + MARKER` stays unread, with exit 1, since the version may go on in the other part.
