# copies-depose-starved-leaders

- **Found by:** a rehearsal of the whole fleet, in which replicas started with 2 million versions on a very busy machine
- **How it showed:** They lost their links and held elections for two minutes.
- **Cause:** Nothing blocked the loop. It waited for a core, for up to 4.5 s, for two reasons. Empty mirrors copied the catalog, so the replica always had work, and
  the kernel made it wait in every turn. And the processes that count its blobs lowered their priority only after their imports. Until then each took as much of the session's share of the machine as the replica did,
  which left it 1.3% of a core in place of 9%, and made those imports last for most of a minute.
- **Fix:** After a part of a copy for which it waited over 30 ms for a core, a replica rests three times as long, up to 2 s. It also lets other work finish between parts.
  Its counting and surveying processes get their lower priority from it as they start, as its audits did.
- **Test:** tests/node/test_feed.py::test_a_replica_that_waits_for_a_core_rests_between_the_parts_of_a_copy, and tests/node/test_background_processes.py
- **Cost:** On such a machine a copy is about 30% slower. On an idle one nothing rests. Where the kernel groups processes neither by session nor by control group, other programs slow a large revocation's survey more than before.
- **Attempt to break it:** None. The first run's logs were not kept, so this reproduces its symptoms, and may not be its only cause. A cold disk was not tried.

Three replicas with 1.5 million versions in memory started beside 60 busy loops on six cores of a busy machine. Each was asked for copies by 24 readers. One run of 60 s each:

| | Times that a replica stood for election | Stalls over 0.4 s | Links lost |
|---|---|---|---|
| Before, with no readers | 1 | 2 | 0 |
| Before, by the ends of the logs | Over 10 | Over 50 | 0 |
| Only the rests, and a lower priority after the imports | 9 | 35 | 6 |
| Only the priority from the start | 7 | 50 | 0 |
| Both | 1 | 8 | 0 |

My first guess was a long step on the loop. The only one is opening the catalog, 0.25 s of CPU, which comes before the replica listens.
