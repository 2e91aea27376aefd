# fleet-saturated-installs-fail

With 21 nodes on one core beside 90 busy loops, a third of 40 fresh fetches exit 4 after their whole timeout. An independent tester found it.
[Slow is not stale](../slow-is-not-stale.md) has the earlier fixes. Two more were tried, in one run each of its script on a busy machine:

| | Failed, of 40 | The quickest |
|---|---|---|
| As it is | 12 | 27 s |
| A mirror waits 14 s for the time that a fetch asks for, and not 1 or 4 s | 14 | 16 s |
| That, and a client starts with two mirrors, adds one every 10 s, and tries all only after 80% of its timeout | 15 | 17 s |

Neither was kept. My guess that dropped answers and hedges cause the failures was at best incomplete: with fewer of both, as many fail. Each process gets about 0.3 s
of the core within a timeout. What is left to try is a timeout that does not run while a mirror says that it is at work. That needs a bound, or a liar could hold an install for ever.
The fleet recovered within a second of the load's end in all three runs.
