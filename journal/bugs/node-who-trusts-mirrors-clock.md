# node-who-trusts-mirrors-clock

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Behind a mirror that was two hours slow, `keel who --since 1h` listed nobody and was complete.
- **Cause:** Records, segments and gaps were dated by the wall clock. `--since 1h` also rested on the asker's.
- **Fix:** They are dated no earlier than the beats show, and the mirror is told the age. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** tests/incident/test_who_clocks.py::test_a_machine_that_has_just_fetched_is_listed
- **Cost:** A mirror with a fast clock still dates late, which lists too many machines and not too few.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
