# intake-redirecting-upstream-gives-project-away

- **Found by:** an independent tester
- **How it showed:** While a redirecting index lacked its storage, the team's project got a stranger's 99.0, and its own 1.0 was held.
- **Cause:** The page behind a redirect to the public index counted as the named upstream's.
- **Fix:** Such a redirect is not followed. It counts as a 404 that shows no removal. [Design](../whose-name-it-is.md).
- **Cost:** Public projects that came through such a redirect get no new releases until `--upstream-names` leaves them out.
- **Test:** `tests/intake/test_vendors.py::test_a_redirect_to_another_upstream_gives_no_project_away`
- **Attempt to break:** An independent tester found `upgrade-freezes-redirected-public-projects`.
