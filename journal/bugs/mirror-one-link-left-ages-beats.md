# mirror-one-link-left-ages-beats

- **Found by:** an independent tester of the fixes to clients and mirrors
- **How it showed:** In a region that reached only one of five others, the newest beat grew 68 s old, of 85.
- **Cause:** A feed gave each silent source 7.5 s, and began again soon after it had found the one. Probes asked three
  peers, and only about versions.
- **Fix:** A relay whose beat is overdue probes every region, and follows a newer beat. The beat now grows 12 s old. See
  [the design](../slow-and-partial-reach.md).
- **Test:** tests/mirror/test_partitions.py::test_a_relay_whose_beat_is_overdue_finds_the_one_region_in_reach
- **Cost:** The probes come as often as before, and go to a few more peers.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
