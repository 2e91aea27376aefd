# image-lagging-mirror-rejects-index

- **Found by:** an independent tester
- **How it showed:** Behind a mirror that was cut off, an index was told that it lacked a manifest which had just been saved.
- **Cause:** Absence was taken from any fresh beat.
- **Fix:** It asks `sure_refusals`, and so gets 412.
- **Cost:** not measured
- **Test:** tests/images/test_pushes_under_way.py::test_nothing_is_called_unknown_while_the_catalog_may_be_old
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
