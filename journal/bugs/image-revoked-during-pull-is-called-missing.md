# image-revoked-during-pull-is-called-missing

- **Found by:** the check of the promises, once in `paths`
- **How it showed:** A gateway answered 404 for a saved tag, in the moment in which its image was revoked.
- **Cause:** A pull reads the image's configuration after its manifest. The revocation came in between and dropped the configuration, whose refusal as unlisted became the answer.
- **Fix:** The manifest is then judged again, and its refusal is the answer.
- **Cost:** None.
- **Test:** `tests/images/test_pulls_under_way.py`, which failed before with the same message. It needs a configuration that names no layers: with an ordinary one, the build of that day already said `revoked`
- **Attempt to break:** None yet.
