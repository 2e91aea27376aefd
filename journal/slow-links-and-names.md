# Slow links and slow names

Dead nodes were handled, and slow ones were not. The figures are in `bugs/`. Rejected options were weighed by reading.

## What counts as progress

Only a verified file or chunk put the timeout off, so a link that many connections shared looked dead.

| | |
|---|---|
| Count every byte | Not built. A liar could hold a call for ever. |
| Fewer connections on a slow link | Not built. One file can still take longer than the timeout. |
| Count bytes up to four times what the next verified step can need | Kept. Four, since challengers and restarts send the same bytes again. |

Answers that end within 1.5 s count for nothing, or a liar's quick wrong ones would add up. These bytes put off only the refusal.
Hedging and the last resort still go by verified progress, so they start no later than before.
Parts of one call share the deadline, since they share a link and a mirror's queue.

A liar that sends just over 1 KiB a second, with no good mirror in reach, can now hold a small install for about an hour. It cannot be told from a slow link.

## What each retry costs a fleet

- **Busy mirrors.** Asking all of them before a refusal would be 120 handshakes from each of 40,000 machines, at the worst moment. An overloaded mirror that is alive
  answers within 8 s, if only with 503, and one such answer keeps the old ration. Only total silence widens it, to about 7 mirrors in the timeout, all marked as late.
  It was 12 at first, on top of those whose hints came too late. `test_waiting_for_an_overloaded_fleet_opens_few_connections`, which allows 20, then failed on a busy
  machine. Twelve copies of it on one core tried 18 to 29 mirrors, 9 to 12 without any widening, and 13 or 14 now that all busy ones that were tried count.
- **A slow owner** (since [replaced](slow-and-partial-reach.md#a-trickle-may-be-the-link)). The retry is a mirror's, once for each file. Small files go to one more source and no further, since each source sends everything, and the slow link may be the asker's own.
  Large files go on from their last byte, and the fastest of the slow sources then gets the rest.
  Going by the pace alone took tiny files on a busy machine for a trickle: in one run the replica sent 915 blobs for 200, though the load alone may explain that. So the rest must also look like taking over 15 s.
- **A late answer for an early range** is dropped and asked again, on one connection.

## Names

A larger pool of threads would only move the limit. One look-up for each name bounds the threads by the names in the configuration.
They are daemon threads, so a command does not wait for them as it ends. Addresses need none.

Not changed: the aiohttp clients in an agent or a command, which reach third parties and sign-in providers, still use the loop's threads. They no longer delay the mirrors' names.

## A suspended command

The lock of the trusted state now has the command's timeout. Going on without saving the beat would break P1, so the command exits 1 and names the cause.
The locks of the cache of files are awaited for 2 s, once. A command then does without caching, as on a full disk.
That also dropped the erasure of a revoked file, in silence. No such file is released, since each release has its own verdict, but it stayed on the disk. The erasure is now
tried again after each later lookup and at the close, which warns if it still fails. After that, the next refusal of the file erases it.

## A short surge

That has [its own entry](serving-the-overdue.md).

## Many busy mirrors

Behind eleven busy mirrors that stall, a fetch was refused after 30 s although a twelfth worked. Without "busy" in the hints it arrived. This stays open: a client cannot tell that fleet from one
that is only overloaded, and the wider ration that would find the twelfth is the one that failed above.

That is `client-many-busy-mirrors-hide-working-one`. Wider rations were then tried in the simulation of `tests/client/test_slow_sources.py`:

| One more silent mirror each | Stalled ones that hide no other | Asked of 120 before a refusal |
|---|---|---|
| 1/7 of the timeout, as now | 6 | 7 |
| 1/14 | 10 | 11 |
| 1/21 | 14 | 15 |
| 1/28 | 18 | 19 |

Each mirror that is found costs one handshake from every waiting machine. The rations that find the twelfth break the limit of 12 in `test_a_refusal_tries_few_mirrors_of_a_busy_fleet`, or sit at it, and only move the threshold. None was kept.
