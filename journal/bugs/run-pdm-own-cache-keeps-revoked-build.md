# run-pdm-own-cache-keeps-revoked-build

- **Found by:** an independent tester
- **How it showed:** With `PDM_CACHE_DIR` set, PDM installed a wheel that a revoked package had built.
- **Cause:** PDM's cache moved only with `XDG_CACHE_HOME`, so no stop reached a cache that a job had named.
- **Fix:** Every command gets `PDM_CACHE_DIR`, which also outranks PDM's settings.
- **Test:** tests/installers/test_pdm.py::test_a_cache_that_a_job_names_is_not_used
