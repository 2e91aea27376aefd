# load-slow-link-refuses-valid-installs

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** At 3 Mbit/s, installs exited 6 after 30 s and 11 MB.
- **Cause:** Only a whole file or chunk counted as progress, and 16 connections shared the link.
- **Fix:** Bytes that arrive count, up to four times what the next step can need. See [slow links and names](../slow-links-and-names.md).
- **Test:** tests/client/test_slow_sources.py::test_a_file_that_takes_longer_than_the_timeout_arrives
- **Cost:** A liar that trickles puts a refusal off for longer.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
