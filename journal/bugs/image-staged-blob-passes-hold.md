# image-staged-blob-passes-hold

- **Found by:** an independent tester
- **How it showed:** After an unfinished push, readers got a held image's layer.
- **Cause:** A staged blob was served after any refusal.
- **Fix:** It is served only if it is unlisted. A push's `HEAD` still finds it.
- **Cost:** not measured
- **Test:** tests/images/test_pushes_under_way.py::test_an_unfinished_push_gives_readers_no_held_layer
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
