# image-revoked-layer-answers-unavailable

- **Found by:** an independent tester
- **How it showed:** A revoked image's layer got 503, "a mirror's answer lacks intake's signature", if it had just been admitted, was on its way, or intake was
  behind.
- **Cause:** Intake reported as brought what the revocation had dropped, and so signed no miss.
- **Fix:** Intake reaches the asker's version first, and judges a layer again after saving it. A client asks again if the catalog changed under the answer
  ([design](../sharing-work-in-rounds.md)).
- **Cost:** A request fails if intake's catalog stays behind the client's for 20 s.
- **Test:** tests/images/test_pull_through.py::test_a_revoked_image_does_not_come_again_and_nor_do_its_platforms
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
