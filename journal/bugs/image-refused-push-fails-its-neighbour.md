# image-refused-push-fails-its-neighbour

- **Found by:** an independent tester
- **How it showed:** A refused push deleted the staged base layer of a valid one.
- **Cause:** All its blobs were discarded.
- **Fix:** Only stopped ones are. The others stay for pushes, and are kept from readers.
- **Cost:** not measured
- **Test:** tests/images/test_pushes_under_way.py::test_a_refused_push_takes_no_layer_from_another
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
