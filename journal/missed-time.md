# A replica that has missed time

## The problem

A replica whose machine is restored with its memory forgets what it has promised since the snapshot, without ever starting. Its marker goes
back too. In the simulator, a write on A and B was lost when B was rolled back, A died, and B voted for C.

We had closed this as impossible: B is in the state of a replica that was only paused, and P2 has that one go on. The first half is true. The
second was our choice. P2 promises that the write survives, and nothing promises progress after a crash *and* a pause among three. An independent
review showed that a few lines pass the test: recover after any gap of 0.9 s between two events.

## Options

| | |
|---|---|
| Recover after any gap in its own timer | The review's patch. It misses the usual restore, in which the timer stands still. And with one of three down for repair, any stall of a second (a page fault on a slow disk, a busy host, `kill -STOP`) would stop the authority until an operator came, and all installs 85 s later |
| Excuse a stall if a second thread kept running | Not built. A call that holds the GIL stalls that thread too, and so does SIGSTOP |
| Excuse it by the kernel's counters | Not built. Idle time and timers' overruns are computed from the same clock, so they jump with it |
| **Excuse it if a process of its own kept running** | It sleeps 0.1 s at a time and touches no disk. It is asked only after a gap, and the replica waits for the answer, so there is no race in which the replica wakes first |
| Recover when a peer's wall clock is ahead | Not built. One fast clock would send all the others into recovery at once, which never ends if one more is down |
| **Recover when a peer's reading of its timer is ahead** | Each message carries the newest known reading of every replica's timer, with its age. A late message only makes a reading look older, so delay gives no false alarm, and wall clocks play no part. The leader passes readings on, since followers do not talk |
| Keep the highest estimate of each timer | Rejected on paper. It ratchets: chrony slews a timer by up to 8%, and the excess would stay for ever. The newest reading is kept instead, unless it is over 0.9 s below what the last one predicts, which is the evidence itself |
| **Recover when its own wall clock and a peer's have both gained on its timer** | For peers that have restarted, and so have no reading |

The first form of the last rule compared with the replica's own wall clock at its start. It failed 19 of the simulation's 120 groups of seeds, all for lack
of progress: a replica that had started with a slow clock recovered when the clock was set, beside a replica whose disk had stalled for good. It now compares
with the latest wall clock that it heard of in its recovery, so setting a clock that was always slow is no news. No seed or limit was changed.

Each of the three signs has a mutant that its test catches, and a fourth lets one wall clock count alone. In `promise.pml` a noticed restore is a
start on a bad disk, which the model had. `ROLLBACK_UNNOTICED` gives the counterexample.

## What is left

- A snapshot that is restored within 0.9 s of being taken.
- Both clocks stood still, every peer that had a reading has restarted, and the wall clock is not set yet. The rule for wrong clocks then keeps it from leading and from
  acknowledging new entries, but among five its vote can count.
- A restored *leader* whose timer stood still can send entries for one round trip before the first answer tells it. It counts no acknowledgement of them.

The messages gain two fields at their end, which 0.5.0 ignores. The process costs one more Python without site packages for each replica.
