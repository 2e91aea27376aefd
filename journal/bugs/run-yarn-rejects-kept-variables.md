# run-yarn-rejects-kept-variables

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** With `YARN_HTTPS_PROXY` set, every command of Yarn 4 failed for an unknown setting.
- **Cause:** The variable that kept the user's value began with `YARN_`.
- **Fix:** Those of npm, pnpm and Yarn begin with `KEEL_`.
- **Test:** tests/installers/test_as_without_keel.py::test_yarn_4_takes_no_kept_value_for_an_unknown_setting
- **Cost:** A script that reads one of them must use the new name.
- **Attempt to break it:** An independent tester only read the change.
