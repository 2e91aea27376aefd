# image-fixed-layer-is-called-unlisted

- **Found by:** an independent tester
- **How it showed:** A valid image's layer got 404 if anybody had been refused that layer in the second before.
- **Cause:** Intake kept its refusal for a second, across a change of the catalog.
- **Fix:** Each request is judged by the catalog as it is, and no result is kept ([design](../sharing-work-in-rounds.md)).
- **Cost:** Not measured.
- **Test:** tests/images/test_changes_during_pulls.py::test_a_layer_that_was_just_refused_comes_with_the_fix
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
