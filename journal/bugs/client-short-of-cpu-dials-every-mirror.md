# client-short-of-cpu-dials-every-mirror

- **Found by:** [the runs of the whole fleet](../where-the-time-goes.md)
- **How it showed:** On a machine with more installs than its cores could serve, each ran into its timeout and tried every mirror, which took more CPU. The machine could stay so after the load had fallen.
  Once, at aa6206cc, valid installs were refused that way, against P5.
- **Cause:** The timeout, and the search of all mirrors that begins at 40% of it, counted the client's own waits for a core.
- **Fix:** They no longer do, and commands on such a host take turns ([design](../a-host-short-of-cpu.md)).
- **Test:** tests/client/test_short_of_cpu.py
- **Cost:** On such a host, a call that no mirror answers ends later than its `--timeout`.
- **Attempt to break it:** None by an independent tester.
