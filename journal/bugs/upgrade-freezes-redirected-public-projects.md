# upgrade-freezes-redirected-public-projects

- **Found by:** an independent tester
- **How it showed:** After an upgrade, public projects that had come through a redirecting upstream silently stayed at their old releases.
- **Cause:** Intake no longer follows that redirect, and told only `keel status`.
- **Fix:** Such a project is undecided, and is refused with the command that moves it. No advisory spares a project that its upstream does not list.
- **Cost:** The operator has to give `--upstream-names`.
- **Test:** `tests/intake/test_vendors.py::test_a_project_that_its_upstream_has_come_to_redirect_is_undecided`
- **Attempt to break:** An independent tester tried it, and it held.
