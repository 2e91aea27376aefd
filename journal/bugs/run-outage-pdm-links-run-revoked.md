# run-outage-pdm-links-run-revoked

- **Found by:** an independent tester
- **How it showed:** In an outage, PDM linked a revoked package from a cache that the job had named into a new environment, and it ran.
- **Cause:** The gate judges the real file, which was older than the outage.
- **Fix:** [That cache is no longer used](run-pdm-own-cache-keeps-revoked-build.md), and keel's own appears empty in an outage.
- **Test:** tests/installers/test_pdm.py::test_a_cache_that_a_job_names_is_not_used
