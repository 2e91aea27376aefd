# image-advisory-misses-pulled-image

- **Found by:** an independent tester
- **How it showed:** An image was pulled, and its tag then moved to a fix. An advisory on that tag held the fix, and the first image was still served.
- **Cause:** `by_digests` resolves only a tag's present image, and `image_in` knows one spelling of a repository.
- **Fix:** A tag's image before the present one is held too, and a stated digest in each repository that has it. `hub.docker.com` is Docker Hub. A record that names tags of a repository in use raises an alert, since the catalog keeps only two images of a tag. So does one that names no registry, which holds only what is here already. The cost: one of a tag's two images may be good, and stays held until a person releases it.
- **Test:** tests/images/test_advisories.py::test_an_advisory_finds_a_pulled_image_after_its_takedown, tests/intake/test_osv.py::test_a_record_that_may_hold_no_image_is_a_flaw
