# Mirrors that keep serving

Testers found several ways in which a mirror that could have served did not, and two in which `keel who` was wrong
about what it lacked. Each has its figures in `bugs/`. The options below were weighed by reading, and only the chosen ones were run.

## Regions in turn

Feeds, probes and last resorts each took the first few of one list of peers, which had the mirror's own region first. In a large
region none of them ever left it. Patching each search would have left the next one to make the same mistake, so the list
itself now has one mirror of each region in turn. Each mirror shuffles the far regions by its own address, or twenty
would turn to the same one. With two regions, three last resorts would have held a single far mirror, so there are four.

## A frozen worker

A worker's own watchdog is frozen with it, so the main process has to ask. It counts ticks and not time, or a pause of
the whole mirror would kill every worker. A new worker gets 120 s, so that a slow start does not become a loop of kills.

## A slow feed

Dropping the rule of 30 s whenever bytes arrive would let two lying relays hold both feeds. Doubling the limit at each try
would send the update several times over a link that is already too slow. So one feed at a time is spared, and the other goes on
through the sources. It may still take half of the link meanwhile.

## Listeners

Closing a listener for each download would make it come back and displace another. A smaller share for listeners needs no
such churn: those that are refused go to other mirrors.

## A deleted access log

A list of sizes kept by every writer would be exact, but costs a write for each batch, and goes with the folder. The main process
polls instead, and keeps the sizes in memory and in a file. On a loss it starts a new segment, since the workers would
otherwise refer to lists that the emptied one no longer has. `keel who` waits for two polls after its search.
Not covered: records that are written and cut off again between two polls, or, across a crash, since the last checkpoint.
The crash is a gap of its own.

## A removed signer

The audit log does not say what role a withdrawn token had. Counting only withdrawals that come with a list of mirrors would miss a mirror whose
withdrawal `resend` repeats alone, which is a false all-clear. So only those that come with another list are left out.

## A restart in an outage

A mirror cannot tell its own disk from a backup, so it waited for a majority. It now writes each beat to a marker outside the data folder before passing it on.
If no majority answers for a second, and the catalog has that beat's record, it serves as it did. Asking first keeps every ordinary start as strict as it was.
The marker is not synced, so it counts only in the same boot, and only for a beat's lifetime. A mirror that is not serving never writes it, or an old disk would lower it.
At first such a mirror fed its peers too. Mirrors that were started for a restore then caught up with each other while it copied them, and it failed with "its catalog has changed".
So it serves clients, and feeds no peer until it has caught up.

## Dates in the access log

The date is the later of the wall clock and the newest beat's date carried on by the timer. Correcting a fast clock by the beats too was rejected: a beat that
comes late would then date records early, and hide machines from `--since`. Syncing went by the files' times, and now goes by their sizes.

## Misses on a full disk

A limit on the shared queues would let one slow reader stall all, so each answer paces itself. A first window of 4 MB that grew while the store took the files
left 529 MB of the 793: each install has many connections, and each had its window. The window is now the answer's share of the free disk, from 128 KiB to 32 MiB,
and the least while writes fail.

## A large write into a region

Sparing one feed was enough for one mirror. Twelve opened some 70 feeds for the same update. Allowing each mirror only one more would still leave 30 copies, so the followers have to know
why their relay is silent. They ask it twice a second anyway, and its answer now says so. A relay of 0.3.0 never does, and its followers behave as before.
