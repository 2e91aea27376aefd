# client-waits-for-time-past-its-beat

- **Found by:** the check of the promises, 13 times against P5
- **Cause:** Since each install needs a signed time, one without signers waited its whole timeout in a single search for that. It did not notice that its beat had expired, nor that a mirror was back.
- **Fix:** It waits for the time only while the beat is fresh, and each search starts again with new hints after 3 s without hope.
- **Test:** `test_an_install_waits_for_the_time_only_while_its_beat_is_fresh`
