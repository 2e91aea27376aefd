# run-yarn-list-of-hosts-is-refused

- **Found by:** an independent tester
- **How it showed:** Yarn 4 was refused for a proxy of `{git.corp,wiki.corp}`, which serve no packages.
- **Cause:** A list in braces was taken to match every host.
- **Fix:** A plain list is expanded, and the refusal names the pattern as it is written.
- **Cost:** Not measured.
- **Test:** tests/installers/test_js_tools.py::test_yarn_is_refused_a_proxy_of_its_own_for_a_source
- **Attempt to break:** An independent tester tried twelve patterns with the real Yarn 4. Lists in braces were judged rightly, but `@(git.corp|wiki.corp)` is still refused, and `127.0.0.[^9]` or a file named by YARN_RC_FILENAME leads past the agent (`run-yarn-other-settings-file-passes-catalog`).
