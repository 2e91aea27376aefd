# image-revoke-rejects-standard-purl

- **Found by:** an independent tester
- **How it showed:** `keel revoke` exited 2 for an image's package URL as scanners print it.
- **Cause:** Such a URL has its repository as a qualifier, and the only qualifier that keel read was `file_name`.
- **Fix:** The command finds that repository among the upstreams or in the catalog, with or without a gateway's host, and then all the rules of keel's own spelling apply. Without one, a stop means the bare digest only if the leader shows a manifest of it. An [earlier fix](image-standard-purl-loses-repository.md) lacked that condition.
- **Cost:** Up to two lookups and a preview for each such URL; not measured.
- **Test:** tests/images/test_stops.py::test_a_scanners_package_url_names_its_image and tests/images/test_pull_through.py::test_a_scanners_package_url_keeps_its_repository
- **Attempt to break:** None yet.
