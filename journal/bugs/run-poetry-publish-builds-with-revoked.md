# run-poetry-publish-builds-with-revoked
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `poetry publish --build` installed and ran a revoked build requirement.
- **Cause:** every `publish` got the user's own network and caches, and this one builds first, in the same process.
- **Fix:** the hook runs `poetry build` first, in a child that is vetted like any other, and then `publish` without `--build`. See [the
  design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_python_leftovers.py::test_the_build_of_poetry_publish_is_vetted_and_its_upload_is_not_held_up
- **Cost:** Poetry no longer asks before it builds over files that are already in `dist`.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
