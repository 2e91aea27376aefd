# image-pull-limit-blocks-layers

- **Found by:** an independent tester
- **How it showed:** Upstream's 429 for manifests delayed an admitted image's layers by 29 s.
- **Cause:** One limit covered the whole host.
- **Fix:** Manifests have their own, wait 10 s at most, and then name the limit.
- **Cost:** not measured
- **Test:** tests/images/test_pull_through.py::test_a_used_up_limit_of_manifests_is_named_and_spares_layers
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
