# shared-cache-fills-disk-and-refuses-large-files

- **Found by:** an independent tester
- **How it showed:** Once the shared cache had filled a disk to its reserve, every fetch of a larger file exited 1.
- **Cause:** A download reserved its room before the shared cache could prune, and evicted only its own home's files.
- **Fix:** If that is not enough, it prunes the shared cache too, where that one's disk is short.
- **Cost:** Not measured.
- **Test:** tests/client/test_shared_cache.py::test_it_makes_room_for_a_download_of_a_home_on_its_disk
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
