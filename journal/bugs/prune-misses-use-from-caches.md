# prune-misses-use-from-caches

- **Found by:** a review of the specifications
- **How it showed:** `--older-than` deleted a version that machines installed daily from their caches.
- **Cause:** Only the access logs were searched, and not the install reports.
- **Fix:** Each mirror searches both, by digest and by name. A gap in either refuses the prune. A use that sends nothing to any node, such as `keel fetch` from a cache, is still not known.
- **Test:** tests/deleting/test_prune.py::test_an_install_from_a_cache_and_a_pull_without_a_download_are_use
- **Cost:** `--older-than` is refused while a mirror runs 0.6.0.
- **Status:** Only narrowed. [Still open](../open/prune-misses-use-from-caches.md): a use that reaches no node.
