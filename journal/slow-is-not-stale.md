# Slow is not stale

## The problem

Valid installs were refused by fleets in which no node had failed. Independent testers showed three causes on real processes. A mirror served its backlog
only when no new caller waited, which in an overload is never. A client gave up on the signed time after 3 s. And a mirror's deadlines for the time were short and fixed,
so that each late answer led to more requests and handshakes.

**The rule.** While a mirror in reach has a fresh beat, no valid install gives up before its timeout. Whoever waits gets a fixed share of the turns.

## The queue

With a share `s` for the backlog and a load of `r` times capacity, a caller who comes after `t` seconds waits about `t (r - 1) / s`. For a quarter too many over 45 s, that is 22 s
with a half, and 45 s with a quarter, so I chose a half. New callers may be 16 turns ahead of their half, so that a random burst soon after a surge does not land in the backlog.
With that, the earlier tests of [the order](finishing-what-is-begun.md) pass unchanged. Fallbacks are still marked as late: with a share, that no longer keeps them out.

## The time

- A client cannot prove its beat fresh without the time, but it can guess, by a mirror's date or its own wall clock. The guess decides only how long it keeps asking.
  In a long outage the beat has expired, and the refusal is as quick as before.
- A mirror's deadlines are at least four times the median duration of its signers' and replicas' last answers. One call to each node at a time waits 15 s, to learn that duration.
  I did not give every call 15 s: a cut link would then fill all 64 places with dead dials, and delay the recovery.

## What a refusal costs

When all mirrors say that they are busy and all but one stall, nothing tells the good one apart, so a client has to try each. The earlier bound of 20 mirrors cannot hold together with P5.
One refusal made 122 and 124 requests to 120 such mirrors in two runs, with at most 12 open at once. The test now bounds the total as well.
