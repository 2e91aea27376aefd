# page-stays-green-when-silent
- **Found by:** an independent tester of the page.
- **How it showed:** with the replica paused, a revoked package stayed a green "allowed" under the alarm. A tab that had been hidden
  showed "4 of 4" for 2.5 s.
- **Cause:** only some figures went by the silence, and that was counted from the next question, not from the last answer.
- **Fix:** whatever is green goes by the age of the last answer, and the page is drawn as soon as it is shown again.
- **Test:** `tests/incident/test_page_claims.py::test_nothing_is_green_or_allowed_on_a_silent_replicas_word`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester paused the serving replica under an open version. After 8 s nothing was green. A hidden tab was not tried.
