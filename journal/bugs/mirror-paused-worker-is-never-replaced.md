# mirror-paused-worker-is-never-replaced

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** 40 s after one of three processes froze, 5 of 24 fetches failed.
- **Cause:** The main process noticed only a link that closed.
- **Fix:** It calls each worker once a second, and kills one that has not answered for 20 of its own ticks (120 for the first answer). See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** `tests/mirror/test_workers.py::test_a_frozen_worker_is_replaced`
- **Cost:** One message a second for each worker. Requests that reach the frozen one still wait for up to 20 s.
- **Attempt to break it:** An independent tester paused a whole mirror for 26 s, which cost it no worker, and then froze both workers at once. Both were replaced, and it served.
