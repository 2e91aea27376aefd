# check-clears-pins-that-install-refuses

- **Found by:** an independent tester.
- **How it showed:** A pin whose wheel was revoked by its digest got an all-clear if the release had an sdist too, or if it was unlisted and a list nearby named another index.
- **Cause:** An sdist stood in for any wheel. Pins that must not go upstream were dropped without a note.
- **Fix:** An sdist stands in for no wheel. An unlisted pin that cannot be asked about makes the check incomplete. See [the design](../what-the-check-clears.md).
- **Cost:** A private pin that the catalog lacks needs `--allow-unknown-files`.
- **Test:** tests/intake/test_check_as_install.py::test_an_sdist_does_not_excuse_a_revoked_wheel_and_stays_installable
- **Attempt to break:** An independent tester found `check-takes-git-source-for-private-index`.
