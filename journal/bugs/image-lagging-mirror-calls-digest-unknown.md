# image-lagging-mirror-calls-digest-unknown

- **Found by:** an independent tester
- **How it showed:** Behind a mirror that was cut off, a saved image got 404 by its digest.
- **Cause:** Absence was taken from any fresh beat.
- **Fix:** `sure_refusals` needs a beat with every saved write. Only a push's `HEAD` of a blob does without.
- **Cost:** not measured
- **Test:** tests/images/test_pushes_under_way.py::test_nothing_is_called_unknown_while_the_catalog_may_be_old
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
