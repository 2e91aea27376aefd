# client-busy-mirrors-hide-working-one

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Behind four busy mirrors that stalled, a fifth that worked got no request.
- **Cause:** One more busy mirror was tried every 10 s, whatever the others did.
- **Fix:** While none has answered at all, from 12 s on one more is tried about every 4 s. See [slow links and names](../slow-links-and-names.md). A fleet of busy mirrors is still not searched in full, on purpose.
- **Test:** tests/client/test_slow_sources.py::test_busy_mirrors_that_are_silent_hide_no_other
- **Cost:** A refusal in a silent, busy fleet of 120 tries about 7 mirrors.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
