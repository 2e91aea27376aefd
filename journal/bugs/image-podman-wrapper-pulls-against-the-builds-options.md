# image-podman-wrapper-pulls-against-the-builds-options

- **Found by:** an independent tester
- **How it showed:** `podman build --signature-policy=FILE` succeeded with an image that the policy rejects. Without the wrapper it failed.
- **Cause:** `pull_unjudged` passes on only some options, takes only "never" for no pull, and drops a `FROM`'s platform.
- **Fix:** The wrapper's pull gets the build's `--signature-policy` and `--decryption-key`, and from Podman 5 on there is none with `--pull=false`. It still takes the command's platform, and not that of a `FROM --platform`.
- **Test:** tests/containers/test_wrappers.py::test_podmans_wrapper_pulls_nothing_that_the_build_would_not
