# stop-range-misses-version-behind-lagging-mirror

An independent tester found it. While the mirrors were cut off from the replicas, a range was resolved without a version that had just been published, and the stop exited 0.

The command only tried for a current beat, and ignored the result. Without one it now stops what it knows, and exits 4. Dry runs, `keel release` and `keel who` had dropped such doubts, and now pass them on.

Test: `test_a_range_is_not_called_done_by_a_mirror_that_lags` in `tests/stops/test_ranges.py`.
