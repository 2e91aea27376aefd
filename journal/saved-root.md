# A saved root counts only by its chain

## The problem

A home's state is filed under the cluster's id, which is public. A machine without a configuration that
fetched once in a checkout saved that checkout's root. With a higher version it then outranked the
company's own, and a revoked file installed.

## Options

| | |
|---|---|
| File the state under a hash of the configured root | Not built. Each new configuration would forget the newest beat, which P1 forbids. |
| Never trust a saved root | Not built. A mirror could then withhold a rotation from a client that has seen it. |
| Store the chain, and follow it from the configured root | Kept. It costs a root's bytes, and its signature checks at each start, for each rotation since the configuration. |

A beat is kept only if the keys that signed it are a majority of the trusted root's. If the state cannot be
used, it may have replaced a later beat of this cluster, so the client insists on the current index first, as
after damage. A home of the last release has no chain, and pays that once if it is two or more roots ahead.

The root was not the whole fault. Facts roll forward along record hashes, and another cluster's beat can name this
cluster's record over a catalog of its own. So the file of facts now names its root too. An older file counts only
beside an older state that was accepted.

## What is left

A home without a chain cannot tell a withheld rotation from a foreign root, so for that one start it trusts the configured root again.
[Beats that contradict each other](contradicting-beats.md) later closed that, by the offline keys' signatures.
