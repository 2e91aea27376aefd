# image-late-verdict-starts-stopped

- **Found by:** a review of the specifications
- **How it showed:** Without `--strict`, a container started after 2 s without a verdict, or 5 s without an agent, although keel was only busy.
- **Cause:** Every late answer counted as an outage.
- **Fix:** It is an outage only once no beat has come for 10 s, counted in the process's own ticks, so that a pause or starved cores use none of it. While beats arrive the start waits, and after 30 s it is refused. The agent keeps the hook waiting with a byte each second.
- **Test:** tests/containers/test_runtimes.py::test_a_start_waits_for_mirrors_that_are_only_slow
- **Cost:** The first start in an outage waits 10 s, and without an agent each one does.
