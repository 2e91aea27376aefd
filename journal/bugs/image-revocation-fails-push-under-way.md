# image-revocation-fails-push-under-way

- **Found by:** an independent tester
- **How it showed:** A push failed if the last image with one of its layers was revoked meanwhile.
- **Cause:** The client had been told that the layer was there, and its entry was then dropped.
- **Fix:** The agent keeps each entry that it confirms, and publishes it again. Replicas have its bytes for about two hours.
- **Cost:** not measured
- **Test:** tests/images/test_pushes_under_way.py::test_a_push_keeps_a_layer_that_it_was_told_is_there
- **Attempt to break:** An independent tester only read it.
