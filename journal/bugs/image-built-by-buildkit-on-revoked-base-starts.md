# image-built-by-buildkit-on-revoked-base-starts

- **Found by:** an independent tester
- **How it showed:** An image that BuildKit had built on a base started after that base was revoked.
- **Cause:** BuildKit's pulls enter no store, and the agent's record of a pull lacked the diff IDs by which bases are found.
- **Fix:** The agent records them from the configuration, also for a `HEAD`. A start keeps its bases' records from being forgotten.
- **Test:** tests/containers/test_docker.py::test_buildkits_cache_outlives_no_stop_of_an_image_that_no_store_has
- **Cost:** A `HEAD` of an image's manifest reads its configuration, and so has it admitted.
