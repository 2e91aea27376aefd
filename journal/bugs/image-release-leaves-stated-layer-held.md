# image-release-leaves-stated-layer-held

- **Found by:** an independent tester
- **How it showed:** `keel release` of a layer exited 0, and its image stayed refused.
- **Cause:** `_hold_stated` saves a separate hold, of which the release knows nothing.
- **Fix:** The release names the hold that stays, and the command that ends it. It does not end it, since another layer may state the same diff ID. The cost: a preview after each release of a digest.
- **Test:** tests/images/test_pull_through.py::test_a_layers_release_names_the_hold_of_its_stated_diff_id
