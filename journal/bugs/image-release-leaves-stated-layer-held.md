# image-release-leaves-stated-layer-held

- **Found by:** an independent tester
- **How it showed:** `keel release` of a layer exited 0, and its image stayed refused.
- **Cause:** `_hold_stated` saves a separate hold, of which the release knows nothing.
- **Fix:** None yet. It is [open](../open/image-release-leaves-stated-layer-held.md).
- **Test:** tests/known_bugs/test_remainders_upstreams.py::test_a_layers_release_ends_or_names_the_hold_of_its_stated_diff_id, which is expected to fail
