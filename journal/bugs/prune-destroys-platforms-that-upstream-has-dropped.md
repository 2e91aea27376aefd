# prune-destroys-platforms-that-upstream-has-dropped

- **Found by:** an independent tester
- **How it showed:** An index was pruned and freed although upstream had dropped its platforms.
- **Cause:** Only the outermost manifest was asked for.
- **Fix:** Every stored manifest and layer of the image is asked for.
- **Test:** tests/deleting/test_prune.py::test_an_image_stays_if_upstream_lacks_any_part_of_it
- **Cost:** One HEAD request for each.
