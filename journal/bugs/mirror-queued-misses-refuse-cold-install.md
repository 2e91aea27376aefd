# mirror-queued-misses-refuse-cold-install

- **Found by:** an independent tester of mirrors
- **How it showed:** 1,000 files through a cold mirror at 20 Mbit/s were refused, though the link never paused.
- **Cause:** The mirror answers joined misses in order, and each of the client's batches had a timeout of its own.
- **Fix:** The progress of any part of a call counts for all of them. See [slow links and names](../slow-links-and-names.md).
- **Test:** tests/client/test_slow_sources.py::test_a_part_that_gets_nothing_waits_while_another_part_moves
- **Cost:** A file that nobody has is refused one timeout after the rest has come. The link carried 313 MB for 200 MB, since stalled misses are asked of a second source.
- **Attempt to break it:** An independent tester put eight cold mirrors behind one slow link, where 300 small files did
  not arrive, as under 0.3.0. That is [still open](../slow-and-partial-reach.md#still-open).
