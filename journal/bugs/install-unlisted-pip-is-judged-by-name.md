# install-unlisted-pip-is-judged-by-name

- **Found by:** an independent tester.
- **How it showed:** An environment's pip that neither the catalog nor an upstream has passed with a warning, also if its digest was revoked. keel started it when it handed an install over.
- **Cause:** It had [an exemption](../unknown-origin.md#comparing-files) from the rule on unknown origin.
- **Fix:** The exemption is gone, and the environment's pip is compared before keel starts it. The pip that Python brings along still passes.
- **Test:** tests/install/test_unknown_origin.py::test_a_pip_that_is_revoked_by_its_digest_neither_passes_nor_starts and test_an_upgraded_pip_is_compared_like_any_package
- **Cost:** On a cluster with no upstream for PyPI, an upgraded pip needs to be published, or `--allow-unknown-files`.
