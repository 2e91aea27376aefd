# What a client's clocks may say

## The problem

Four ways were found to install a revoked file after the deadline. In each, the client took the lower of two
clocks, so the one that was wrong in the dangerous direction won:

- A suspended VM's time since boot stands still. The signed time that it carried on beat a wall clock that had been put right.
- A kernel calls a clock synchronised whenever a time server says so, also a slow one.
- That a beat had shown the wall clock to be behind was kept only in memory, and only until the next beat.
- A second signed time could only lower the bound, so not even a nonce undid a suspension.

## Options

| | |
|---|---|
| Take the higher clock | Not built. A wall clock that is an hour fast would refuse everything. |
| Carry the bound on by whichever clock has moved more | Not built. A small step in an outage would then cost only its size. But a wall clock that was 30 s fast before a suspension hides 30 s of it. Only steps within the allowance are added so. |
| Drop the bound when the wall clock gains over 2 s on the timer | Kept. Signers did this already, and both now share `verify/bounds.py`. |
| Keep the kernel's word, and save that it was wrong | Not built. It does nothing for a fresh machine, so the kernel is no longer asked. Only `trust-clock` makes the wall clock count, and there the finding is saved. |

Of a majority's stamps one is right, so their earliest is a time that has surely been reached. That tells two cases
apart that look alike. If even the earliest is beyond the bound, the bound is wrong and is replaced. If only the latest
is, a replica's clock is fast, and a client or signer that has a bound keeps it.

## Both clocks stand still

A VM that is restored with its memory sees no time pass. A client that is not listening now sends a nonce beside
each call, at most once a second, and waits up to a second for it. Behind a frozen mirror that still relays the time,
the fetch that used to deliver now exits 4. Without an answer the bound stands, since installs must go on in an
outage. So this is no defence against a mirror that withholds the time, nor with no mirror in reach.

A listening agent sends none: that would put a round trip before cached files. `keel run` asks the replicas and `keel install`
asks for a beat anyway. An installer that is pointed straight at the agent stays exposed until its connections count as silent.

## Cost

- Every fresh machine needs the signed time. Without signers it refuses as soon as the authority is down.
- A used machine without an agent sends a nonce with each install, as fresh ones do. The wait was not measured.
- A wall clock that is stepped ahead while nobody can tell the time ends that machine's grace.
- The trusted state has format 4. An older bound has no wall time, so it is asked for again.

`spec/time.pml` is unchanged, and does not model the wall clock's part.

## A step of a signer's clock

Adding a step to the bound was rejected above, since a fast wall clock that is put right after a suspension hides a part of it. But then the wall clock itself is right.
So the later of the two is an upper bound in both cases, and signers use it. They do so only up to a third of `max-age`: a time far ahead would get fresh beats refused by clients that took it.

## Two holes that a tester found

A step back was a credit against a later suspension. A bound now lowers its wall time whenever it is read and finds the clock half a second behind.
A smaller threshold would rewrite the saved state for mere jitter. A step back and a suspension with no reading between them still cancel out, and are left to the nonce.

Signers that were paused together tell a time that has long passed. A client's bound knows a time that has surely been reached, so their word no longer takes it below that.
The replicas' word does, or the bound from a lone replica's fast clock would last after that was put right.
