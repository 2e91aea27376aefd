# Commands that others' work overtakes

In three bugs, a command's answer depended on what others did while it ran.

## The version that `keel check` reports

It reported a beat that it had fetched after its verdicts. An all-clear now names the beat from just before them, and a finding
names the newest beat that the verdicts saw. Judging again until the version stands was not tried: beside steady writes it would not end.
So the verdicts may rest on a later version than the one named. If a hold is released in that moment, the all-clear is right, but
names a version that still had the hold.

The other commands were read for the same mistake. `keel fetch` and `keel install` report the beat of `Client._verdict`, which judges
again until its evidence permits that beat. `keel review` reports the version of its first page. `keel run` names a version only in a refusal.
One lead was not tried: `keel fetch` asks for the stops of a Maven snapshot's own name once, before it downloads a build.

## Whose progress keeps a client waiting

Intake sent `WORKING` to every client while any bytes arrived or any batch was saved. Counting only a request's own bytes would be
wrong too: in a cold install, a request can wait long for one of the 32 connections, for a worker or for a batch.

Each target now has an `Activity`, which knows whether it has an upstream request under way and what has arrived for it. Shared
work has its own, which all who wait for it see, since a client that asks through a second mirror joins the first request's work.
The old condition holds, with one exception: no `WORKING` is sent if every unfinished target waits for its own upstream request
and nothing has arrived for any. Waiting for a connection or for the end of a rate limit counts as being in a queue. The pause between
two attempts does not, or else each retry would start the client's timeout again.

The fetch of a silent file with `--timeout 4` took 81 s beside other work, and now takes 5 s. A fetch of 100 packages with
`--timeout 6`, which waited 16 s behind 32 slow pages of another client, succeeded.

## A publish that is rejected when it is sent again

The leader keeps no record of a short publish without a tag, since repeating one is harmless. But a revocation between two
attempts makes it reject the second. Letting a repeated attempt pass over revoked bytes was considered and not tried: the
leader could not tell its own first attempt from someone else's earlier publish, and would have to skip the upload of those bytes.
The writer instead counts its attempts without an answer, and then says that the fate is unknown. `keel import` is unchanged, as it never promises all or none.
