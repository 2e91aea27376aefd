# Slow links, partial reach and wrong dates: a second look

An independent tester attacked the fixes to clients, mirrors and signers. The figures are in `bugs/`. Rejected options were weighed by reading.

## A trickle may be the link

A mirror cannot tell a bad source from a slow link that all its sources share. [Trying each](slow-links-and-names.md#what-each-retry-costs-a-fleet) and keeping
the fastest is right for the first and ruinous for the second. Every mirror that is asked begins a download that outlasts the question. And on a shared link all
paces are about equal, so each mirror ends on a connection of its own.

| | |
|---|---|
| Undo the fix | Not built. One slow owner would starve every mirror again. |
| Leave only sources in other regions | Not built. A slow owner would still starve its own region. |
| Try one replica for 2 s | Kept. It has the bytes, so leaving it leaves nothing running. |

If the replica trickles too, the mirror goes back, and tries none for 30 s. Small files are tried from the list's other end, so that no byte of the trial is wasted.
A source in the same region gets 6 s, so that an owner finds its own way out before twenty mirrors do.

A first test with real nodes behind the tests' slow link fetched six copies even so. That link passes 64 KiB at a time, so probes of the replica timed out.
A busy machine could do the same, so the test now runs on simulated time.

## Following the beats back

A hop count for bytes and the time would fan out: four last resorts at each of three hops, from every mirror, in every outage. But a mirror that has fresh beats
knows one peer that is nearer to the replicas: the one that brought its newest. That peer had the beat earlier, so these steps form no circle. No message changes,
and a mirror of 0.3.0 merely ends the chain. It is used only while neither the mirror nor its relays reach a replica, and for four periods after the last beat.

Feeds still try silent sources for 7.5 s each. Probes already ran beside them twice a second, so they were widened instead.

## Dates

- A beat's date is not a time that has surely been reached, if the only replica's clock is fast. Nor is a signer's stamp, which is an upper bound.
  Two fixes had taken them for that. Certificates now need the wall clock's word as well, and the replicas settle what signers contradict.
- The agent dated its own certificates by the wall clock, so a machine that started in 1970 would have kept expired ones. They now hold from 1970 to 2200,
  since their key never outlives the boot.
- The agent noted by the wall clock when it had judged a folder. After a step back, what came later looked older, and would not have been judged.
  It now corrects that note by the monotonic clock.

The last two were found by reading, and shown only in `tests/agent/test_clock_steps.py`.

## Recovery after an outage of 110 s

`python -m bench generate steady DIR --seconds 190 --versions 5000 --clients 600 --mirrors 120 --files-per-s 300 --publishes-per-s 0.2 --revocations-per-s 0.05 --faults none`,
with three of five replicas killed from 20 to 130 s, and replayed with `--no-probe`. Everything ran on six cores of a shared machine, without TLS.
The nodes alone took about 70% of those cores, and the harness called itself saturated in every run. The rows are in the order of the runs.

| Code | Writes are saved again after, s | Installs that failed, of those begun from 10 s after that | Their median wait, s | Mirrors' CPU, s |
|---|---|---|---|---|
| 0.3.0 | 3.6 | 0 of 103 | 0.15 | 566 |
| `4648146`, before this entry's fixes | 6.5 | 0 of 97 | 0.16 | 597 |
| `0ef2774`, with them | 24.7 | 27 of 46 | 134 | 1,502 |
| 0.3.0 | 1.7 | 0 of 106 | 0.11 | 494 |
| `0ef2774` | 2.7 | 0 of 104 | 0.19 | 796 |
| With both limited, as below | 4.3 | 20 of 101 | 34 | 804 |

**With 120 mirrors on six cores, the new code did worse.** Both runs of `0ef2774` overloaded the cores while their empty caches filled, as the outage began,
and the first never came out of it. We suspected the feeding peer and the trials, and limited both. The last run then got through the start and the outage, and was
overloaded from 28 s after the replicas' return. The cause was not found. Other work ran on the machine, and differed between runs.

To give both the same noise, 0.3.0 and the last code then ran side by side, once, with 36 mirrors, 300 clients and 200 files a second each, for 165 s:

| Code | Writes again after, s | Failed installs | Median wait, s | Mirrors' CPU, s |
|---|---|---|---|---|
| 0.3.0 | 2.2 | 0 of 20 | 0.10 | 160 |
| The last | 4.2 | 0 of 16 | 0.10 | 187 |

With cores to spare both recover. Mirrors take 17% more CPU, which may be what tips the crowded runs, and was not traced.

The run with 120 mirrors was then repeated with eleven cores for each, side by side and once, while the machine was quiet:

| Code | Writes again after, s | Refused, of 106 | Median wait, s | Mirrors' CPU for a file, ms |
|---|---|---|---|---|
| 0.3.0 | 1.1 | 8 | 0.089 | 9.3 |
| `81958b2` | 1.4 | 8 | 0.083 | 11.7 |

The same eight installs were refused as unlisted in both, and neither run broke a promise. So with enough cores the recovery is no worse. At this
light load most of a mirror's CPU is spent on other things than files, and it is a quarter more than before. The cause [was found later](what-a-mirror-spends.md).

## A first attempt at small files

Eight cold mirrors behind 1.6 Mbit/s, each asked for the same 300 files of 30 kB, deliver none of those installs in 130 s. The link needs 45 s, and carries three
times their size. Under 0.3.0 all eight exit 6. By reading, no file of a request ends within 2 s, which counts as a stall, so source after source is asked for the rest.
Waiting 8 s after any trickle changed nothing, and was taken out. [The second attempt](small-files-on-a-full-link.md) worked.
