# A replica does without a file only on evidence of two copies

## The problem

A replica gave a file up when stores of two regions had it, but did not fetch it, or take its upload, when any one
store had it. Three losses followed, each shown with real processes: by emptied replicas during a store's outage, by
a publish of known bytes, and by one bucket listed under two host names.

## A publish

`OriginStore.lacking` now wants two regions. Otherwise the writer uploads the bytes, and they go to a majority like
new ones. Recalling them from the one store would save the upload, but needs a second path.

## An empty replica

| Option | |
|---|---|
| Fetch unless two stores answer | Whenever a store is down, the whole 30 TB comes back to the disk |
| Never be whole while a store is down | After the loss of a region no replica could be replaced |
| **Fetch it if a peer still keeps it** | Peers keep exactly the files that have not reached two regions |

The first two were rejected by reasoning, and not built. The question to peers is the request for a receipt, which
0.3.0 answers too. Every peer that answers is asked. If they and this replica are not a majority, the file is fetched.
A silent peer is skipped for 30 s, or a lost region would add a timeout to every thousand files.

This leaves one gap: the only peer that still has the file is silent, and the others never got it. The file is then
on that peer and in one store until the second store returns.

## One bucket under two addresses

Resolving the names shows nothing behind a proxy or a load balancer, and a lasting id in the bucket would be copied
with the bucket. So each replica writes a random value under its own key to one store, another to the second, and
reads the first again. Each write is read back, or a store that drops writes would look different from any other.

The key is the same each time. A new key for each check would need deleting, and every kill would leave one behind.

A pair counts as two regions only after it has proved different. A pair that proved the same is reported, checked
again every `max-age`, and confirms no publish, since either of its regions may be the false one. A publish does
not wait for the check: with its own region's store down from the start, it believes the other's configured region.

## What is left

- Two buckets on one server cannot be told from two servers.
- A pair that proved different is checked again only at the next start.
- Replication between the two buckets that is faster than two requests would make them look the same. That errs
  towards keeping the replicas' copies.
