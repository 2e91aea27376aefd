# authority-merge-of-huge-catalog

A late merge takes time in proportion to what it brings in, and the mirror that offered it serves nothing new until it ends.

The leader no longer loses its lead over it. The known bug's test, with 52,000 files whose bytes are lost, was run once in each of these ways on a shared machine. It kept one leader each time.

| The whole cluster on | The merge took |
|---|---|
| 4 cores | 29 s |
| 2 cores, beside 4 busy loops | 46 s |

Samples of the leader's stacks in the first run show no one cost to remove. Its event loop had 302: planning the steps 87, following the lost blobs 71, and answering requests 42.
The thread that applies versions had 179, and the merge's own thread 77.

The merge is already saved in parts of 2,000 files. Letting the mirror follow after the stops alone would end its wait sooner, but it would then drop the only catalog that has the rest. That was not built.
