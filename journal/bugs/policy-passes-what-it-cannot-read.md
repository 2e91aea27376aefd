# policy-passes-what-it-cannot-read

A review of the specifications found it. Unknown licences and severities passed without a word, and `deny-severity` did nothing without a feed.

`keel policy apply` and its dry run now count both, and a severity without a feed is refused. With `--yes`, counting reads the licences a second time.

Tests: `test_applying_counts_what_passes_for_want_of_a_fact` and `test_a_severity_without_a_feed_is_refused`, in `tests/policy`.
