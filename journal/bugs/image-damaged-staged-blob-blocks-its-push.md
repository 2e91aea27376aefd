# image-damaged-staged-blob-blocks-its-push

- **Found by:** an independent tester
- **How it showed:** A staged layer that came back as zeros was served, and failed every push.
- **Cause:** It was not synced, and only its size was compared.
- **Fix:** It is synced before it is confirmed, and hashed before it is served or said to be there.
- **Cost:** A sync for each upload, and a hash for each request of a staged blob. Not measured.
- **Test:** tests/images/test_pushes_under_way.py::test_a_damaged_blob_is_not_served_and_is_asked_for_again
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
