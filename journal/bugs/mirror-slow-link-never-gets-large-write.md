# mirror-slow-link-never-gets-large-write

- **Found by:** an independent tester of the mirrors
- **How it showed:** Behind 0.128 Mbit/s, a mirror still lacked a publish of 2,000 files after 240 s, having been sent it three times over.
- **Cause:** A feed was dropped after 30 s without a beat, however many bytes were arriving.
- **Fix:** One feed at a time may go on, for up to 30 minutes, while an update is arriving. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** `tests/mirror/test_slow_feed.py::test_a_large_write_gets_over_a_slow_link`
- **Cost:** A lying source can hold one of the two feeds for 30 minutes. The mirror's beat still ages while the update arrives.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
