# run-comparison-waits-for-replaced-page

- **Found by:** an independent tester of the fixes to builds, through a test that failed by chance.
- **How it showed:** A list of versions from a build's own repository got a 503 after 30 s, "no source delivered it in time".
- **Cause:** The agent asked that repository, and then wanted upstream's page as the catalog had named it before. Intake had stored a newer one meanwhile,
  and mirrors deliver only the newest.
- **Fix:** The comparison reads the page as listings do, and starts again when the project changes.
- **Test:** tests/maven/test_other_repositories.py::test_a_comparison_outlasts_a_change_of_upstreams_page
- **Cost:** None known.
- **Attempt to break it:** an independent tester only read the entry and its test.
