# prune-image-is-not-brought-back

- **Found by:** a review of the specifications
- **How it showed:** An image that upstream removed in the week after a prune was freed, and lost.
- **Cause:** Intake polls no image, and nothing else asked again.
- **Fix:** The leader asks before it frees any pruned copy, and brings back what upstream lacks. Without an answer the bytes stay. See [what pruning may take](../what-pruning-may-take.md).
- **Test:** tests/deleting/test_prune.py::test_an_image_stays_if_upstream_lacks_any_part_of_it
