# Recording each layer's unpacked digest

## The problem

A layer's stop reaches its other compressions through its unpacked digest, which the leader computed during the stop. That missed a layer that took over 10 s, since a revocation then erased the bytes. A token with prefixes got nothing.

## The rule

The leader computes the digest from the bytes when a blob enters, and keeps it for good. A stop uses that record. A token with prefixes reaches other compressions exactly in the repositories that it may stop.

## Where and when

| Option | |
|---|---|
| The pusher computes it | Its word could aim an administrator's stop at the company's base layer |
| A field of the entry | Earlier releases refuse a new field, and they stored whatever `origin` a publisher sent |
| **A setting for each blob** | Chosen. Only the leader writes it, every release reads it, and merges keep it. We had expected to need format 6 |
| A push waits for it | Built first, and committed. Runtimes give up on an answer after 30 s, and a small bomb from an upstream would hold up intake's batch |
| A push waits up to 1 s | Built next. It is the middle column below |
| **Only blobs of up to 1 MiB are awaited** | Chosen. A larger one is opened at once, so that an erasure cannot take it away, and is saved when it is done |

The `PUT` of a manifest with one new layer, in seconds. Each is a median of five, in three runs that took turns with the old code, at a load of 30 to 60 on 32 cores.

| The layer | Before | Waiting 1 s | Now |
|---|---|---|---|
| 100 bytes | 0.07 to 0.13 | 0.09 | 0.07 to 0.08 |
| 9 MB | 0.10 to 0.16 | 0.30 to 0.38 | 0.10 to 0.18 |
| 79 MB | 0.29 to 0.52 | 1.45 to 1.49 | 0.28 to 0.54 |

Unpacking at a stop is not gone. A layer may be stopped before its record is there, and earlier layers wait for `finish-upgrade`. But it is the same work, and it no longer ends with the stop: that is saved, and the command waits for the rest.
A layer of 16 GiB unpacked was revoked just after its push. The command took 67 s, and its other compression was refused. With the old code that was served.

## Tokens with prefixes

We had meant to index images by their unpacked layers, and to refuse a team's stop that reaches another's image. That index would be incomplete until every earlier layer was read, and would never have an upstream's layers that nobody has fetched.
So the stop carries the token's names, and a pull or a start compares its repository with those. An administrator can widen it later, since the record outlives the bytes.

For a layer that only an upstream has, the command used to carry intake's answer to the leader. We first let a team's token do so too. But it could then have placed a note on any digest, such as the one at which another team's copies are held.
Intake now records its answer itself, and only for a stopped layer that is not stored. That op replaced `LayerHold`.

The tests are in tests/images/test_unpacked_layers.py. [A layer whose bytes nobody has](bugs/image-some-copies-outlive-a-stop.md).

## Stopping a diff ID

Runtimes show only a layer's unpacked digest, so that is what people revoke. No file has it.

| Option | |
|---|---|
| Pulls and the hook obey any stop of the diff ID | A team could publish the base layer's tar as a plain file and revoke it, which [once stopped everybody's images](bugs/image-team-stops-others-by-unpacked-layer.md). A lookup by digest does not show who stopped it |
| The leader looks the diff ID up in its record | It misses layers that nobody has fetched yet, or that were built on a machine |
| A second tombstone, at the reversed digest | Intake would search upstreams for twice as many digests, and it could not be a hold |
| **A note at the reversed digest, for every stopped digest that no file has** | Chosen. A token with prefixes cannot stop such a digest, and machines with 0.6.0 already follow these notes |

A hold of an unknown digest is refused as a likely typing error, so for holds the leader does read its record. The compressed blob stays stored, as other compressions do.
