# site-hold-cuts-download-of-other-name

- **Found by:** an independent tester.
- **How it showed:** With `KEEL_SITE`, holding one of two names with the same bytes cut the download of the allowed one too.
- **Cause:** One download runs for each digest, under the name of whoever asked first, and its refusal ended it for all readers.
- **Fix:** A reader with another name starts a withdrawn download again, under its own.
- **Cost:** The chunks that had come are fetched again.
- **Test:** tests/client/test_site.py::test_a_hold_of_one_name_cuts_no_download_of_the_same_bytes_under_another
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
