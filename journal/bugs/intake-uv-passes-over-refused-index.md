# intake-uv-passes-over-refused-index

- **Found by:** an independent tester
- **How it showed:** uv with `unsafe-best-match` took a stranger's cached 1.0 after keel had refused the team's index.
- **Cause:** Only pip was ended, and uv needed no later request.
- **Fix:** A listing waits for the comparisons under way, and an installer that already has another listing is ended. [Design](../whose-name-it-is.md).
- **Cost:** Not measured.
- **Test:** `tests/intake/test_confusion.py::test_what_a_stranger_has_in_common_with_an_index_lifts_no_guard`
- **Attempt to break:** An independent tester tried it, and it held.
