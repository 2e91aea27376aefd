# client-listing-lags-after-heal

- **Found by:** an independent tester
- **How it showed:** For about a second after a mirror's link was healed, a listing could lack a confirmed version.
- **Cause:** A failed try to catch up stood in for all later ones, for as long as listings kept being asked for.
- **Fix:** It stands in only for installs that had begun before it. A request from outside `keel run` is an install of its own. And a try goes on once the mirror has brought the current index, whatever its last hint said. A mirror that has yet to reach the replicas again is still cut off, as far as any machine can tell, and its listings still work.
- **Cost:** An earlier entry feared, from reading, 2 s for each such listing throughout an outage. Measured with 20 in turn (one run each): with the only replica paused, the first five took 2.0 s and the others 0.08 s, since the mirror's hint then says that it has no time. With it killed, they took 0.01 to 0.08 s.
- **Test:** `tests/faults/test_healed_links.py`, which failed before. Two tests of the sharing, in `test_catching_up.py` and `test_outage_cost.py`, now make their calls within one install, and the first also demands a new try for a later one
- **Attempt to break:** None yet.
