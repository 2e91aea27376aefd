# mirror-calls-itself-ready-while-far-behind

- **Found by:** an independent tester
- **How it showed:** A mirror that caught up over a slow link said that it was healthy while it was ten versions behind, and every install through it was refused.
- **Cause:** It caught up only to what was saved when it started.
- **Fix:** If that took longer than a beat's period, it asks again. Under steady writes it stops once a round is no longer twice as quick as the last, provided that it took under a third of `max-age`.
- **Test:** tests/mirror/test_returning.py::test_a_mirror_that_took_long_to_catch_up_has_what_was_saved_meanwhile
- **Cost:** A returning mirror serves later.
