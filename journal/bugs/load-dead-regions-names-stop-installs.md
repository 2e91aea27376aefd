# load-dead-regions-names-stop-installs

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With two live mirrors and 20 names that fail after 10 s, `keel fetch` still ran after 75 s.
- **Cause:** All names shared the event loop's few threads, where a look-up that was given up kept its place.
- **Fix:** Each name has at most one look-up, in its own thread. See [slow links and names](../slow-links-and-names.md). The fetch now takes 1 s.
- **Test:** tests/client/test_slow_sources.py::test_names_that_do_not_resolve_delay_no_other
- **Cost:** A thread for each look-up; not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
