# restore-leaves-full-mirror-stale

- **Found by:** an independent tester
- **How it showed:** A mirror whose cache had filled its disk could not copy the restored catalog, and stayed stale until someone made room.
- **Cause:** The cache left a tenth of the disk free, however large the catalog was.
- **Fix:** It leaves room for a second catalog, and a quarter more. Its packs are sized by the disk too, since the newest is never evicted.
- **Test:** tests/mirror/test_disk_space.py::test_the_cache_leaves_room_for_a_second_catalog
- **Cost:** A smaller cache, where the catalog takes over 8% of the disk or over 3.2 GiB.
