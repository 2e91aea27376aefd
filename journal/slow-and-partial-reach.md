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
and a mirror of 0.3.0 merely ends the chain. Four periods after the last beat nothing is passed on.

Feeds still try silent sources for 7.5 s each. Probes already ran beside them twice a second, so they were widened instead.

## Dates

- A beat's date is not a time that has surely been reached, if the only replica's clock is fast. Nor is a signer's stamp, which is an upper bound.
  Two fixes had taken them for that. Certificates now need the wall clock's word as well, and the replicas settle what signers contradict.
- The agent dated its own certificates by the wall clock, so a machine that started in 1970 would have kept expired ones. They now hold from 1970 to 2200,
  since their key never outlives the boot.
- The agent noted by the wall clock when it had judged a folder. After a step back, what came later looked older, and would not have been judged.
  It now corrects that note by the monotonic clock.

The last two were found by reading, and shown only in `tests/agent/test_clock_steps.py`.

## Still open

Eight cold mirrors behind 1.6 Mbit/s, each asked for the same 300 files of 30 kB, deliver none of those installs in 130 s. The link needs 45 s, and carries three
times their size. Under 0.3.0 all eight exit 6. By reading, no file of a request ends within 2 s, which counts as a stall, so source after source is asked for the rest.
Waiting 8 s after any trickle changed nothing, and was taken out.
