# client-slow-mirror-refuses-what-was-just-published

- **Found by:** an independent tester
- **How it showed:** Beside a mirror whose syncs took 8 s, a fetch right after a publish was refused after 2 s of its timeout of 60.
- **Cause:** Catching up had 2 s whatever the timeout.
- **Fix:** Once the replicas' signed index has shown that a later beat exists, the client waits for it until its timeout.
- **Test:** tests/mirror/test_returning.py::test_a_fetch_waits_for_a_mirror_that_is_known_to_be_behind
- **Cost:** While all its mirrors lag, a mistyped name is refused only at the timeout.
