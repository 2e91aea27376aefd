# node-resume-at-a-cold-mirror

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With 90% of 200 MB in hand, a fetch exited 6 when its mirror died, in some runs.
- **Cause:** A request to the second mirror had been sent long before, for an early range. Its slow answer brought only bytes that the client had, and no new request went there meanwhile. This was found by reading.
- **Fix:** An attempt that is four chunks behind asks again from where the file has got to. See [slow links and names](../slow-links-and-names.md).
- **Test:** tests/client/test_wide_downloads.py::test_a_late_answer_does_not_bring_again_what_another_has_brought
- **Cost:** A challenger that is behind may ask several times.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
