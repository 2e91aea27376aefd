# store-fixed-release-loses-its-manifest

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** 1.0 was revoked and 1.1, with the same manifest, was published while a store was slow. The publish
  exited 0, and then pip and a backup both failed.
- **Cause:** Until 1.1 was saved, the catalog called the manifest revoked. The replica's scrub and the store's audit
  erased it, in spite of its receipt.
- **Fix:** A replica's scrub erases only what has a tombstone, and the leader spares in the stores what a publish under
  way names. [Erasing only by tombstone](../erasing-by-tombstone.md).
- **Test:** tests/origin/test_two_copies.py::test_a_slow_publish_keeps_the_manifest_that_it_shares_with_a_revoked_file
- **Cost:** A revoked file's attachments stay on replicas until the collector takes them, after an hour or more. They
  are not served meanwhile.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
