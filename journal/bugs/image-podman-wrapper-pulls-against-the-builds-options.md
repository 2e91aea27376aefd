# image-podman-wrapper-pulls-against-the-builds-options

- **Found by:** an independent tester
- **How it showed:** `podman build --signature-policy=FILE` succeeded with an image that the policy rejects. Without the wrapper it failed.
- **Cause:** `pull_unjudged` passes on only some options, takes only "never" for no pull, and drops a `FROM`'s platform.
- **Fix:** None yet. It is [open](../open/image-podman-wrapper-pulls-against-the-builds-options.md).
- **Test:** tests/known_bugs/test_remainders_upstreams.py::test_a_build_takes_no_image_that_its_signature_policy_rejects, which is expected to fail
