# intake-silent-proxy-delays-advisory

- **Found by:** an independent tester of the fixes to intake
- **How it showed:** While a named caching proxy answered 503, admitted malware that a record named as a whole went on installing. 0.3.0 did not have this bug.
- **Cause:** Whether an upstream is private was asked anew for each record, and the range waited for the answer.
- **Fix:** An upstream that has served the witness since intake started is not asked again. One that has been silent since then still keeps such ranges waiting. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_records.py::test_a_proxy_that_is_down_keeps_no_record_waiting`
- **Cost:** None known.
- **Attempt to break it:** An independent tester had a proxy be silent from intake's start, and come back while the feed was down. The waiting range was held only when the feed was back too: intake-feed-outage-keeps-range-waiting.
