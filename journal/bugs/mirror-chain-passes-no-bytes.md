# mirror-chain-passes-no-bytes

- **Found by:** an independent tester of the fixes
- **How it showed:** Three links from the replicas, a region had fresh beats, but refused files that it lacked and every
  fresh machine.
- **Cause:** Requests for bytes and the time were passed on only once.
- **Fix:** They are also passed to the peer that brought the newest beat. See [the
  design](../slow-and-partial-reach.md).
- **Test:** tests/mirror/test_partitions.py::test_bytes_and_the_time_go_as_far_as_beats
- **Cost:** One more request for what no replica gives, until the beat is four periods old.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
