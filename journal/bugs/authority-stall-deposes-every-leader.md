# authority-stall-deposes-every-leader

- **Found by:** the check of the promises, on a busy machine
- **How it showed:** After a leader was killed in a large revocation, there were 61 leaders in six minutes. Beats came up to 17 s apart, and mirrors were stale.
- **Cause:** Each new leader began with the rest of that revocation, while another thread built a view of the catalog from nothing. On busy cores that stalled it past the fixed timeouts.
- **Fix:** Inherited work is planned in parts of 0.25 s, a view for another thread starts from the last one, and timeouts grow while leaders are being replaced ([design](../slow-disks-and-busy-cores.md)).
- **Cost:** A second failover within a minute takes 1.5 s longer, unless the first leader has restarted. The most is 4.5 s.
- **Test:** `tests/consensus/test_slow.py::test_work_that_stalls_every_leader_does_not_depose_them_all`, `tests/stops/test_deferral.py::test_a_slow_leader_finishes_an_inherited_one_in_small_parts` and `tests/catalog/test_private_views.py`
- **Attempt to break:** None yet.
