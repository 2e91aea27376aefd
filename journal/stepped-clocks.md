# Telling stepped clocks from missed time

## The problem

[A replica that has missed time](missed-time.md) recovers before it votes. One sign of that is that its wall clock and a peer's have both gained on its timer.
NTP gives the same sign when it puts all the clocks right. An independent tester stepped four clocks by 2 s beside a fifth replica that was down, and the authority stopped for good.

## Options

| | |
|---|---|
| Drop the sign | It is the only one left if both clocks stood still and the peers have restarted |
| Use it only if the message has no reading of this replica's timer | The tester's proposal, with which the script passes. Rejected on paper: a restarted peer takes a new reading from the restored replica's first message, before NTP sets that one's clock. `test_its_wall_clock_tells_it_if_the_other_has_forgotten_its_timer` has that order |
| **Go by the peer's timer, once the two wall clocks have agreed** | A step moves a peer's wall clock against its own timer, and a restore here does not. It excuses nothing new: two replicas whose clocks agreed could already elect and commit together |

Excusing each peer is not enough. A peer that restarts after the step has no history, and would send all the others into recovery. So the step has to become the replica's new baseline.
Taking it from any excused peer is unsafe: of five, two that are restored from one host's snapshot excuse each other, and would then ignore the third. So the baseline moves only up to the date of a committed entry, which a majority has accepted.

With the old rule, all 40 seeds of the new test fail. They step 3 and 5 replicas' clocks by 1 to 60 s, in one or two steps, up to 8 s apart, and then restart one replica. Each of the three conditions has a mutant.
The models need no change, since a noticed restore is still a start on a bad disk.

## What is left

A peer that is first heard after its clock was stepped, and before an entry with the new date has committed, still sends this replica into recovery.
