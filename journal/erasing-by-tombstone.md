# A replica erases at once only what has a tombstone

## The problem

Releases of one project often share a manifest. When only revoked files name it, the catalog calls it revoked, but
that is not for good: the fixed release names it again. The scrub erased such blobs without regard to receipts, so a
publish that took longer than a pass of the scrub was confirmed without its manifest.

## Options

| Option | |
|---|---|
| Give attachments tombstones | The fixed release could then never have its manifest |
| Have the scrub look at receipts | A second collector |
| **Leave all but tombstones to the collector** | It already waits until every receipt has run out |

Mirrors are as before: they can fetch a blob again.

## The stores

The leader erases a revoked file's attachments from the stores too. A replica puts such a blob back once the publish
is saved. But where a publish waits for a store, that copy is its only one in a second region.

Never erasing attachments there would keep a revoked file's metadata for ever. Keeping them as long as a receipt
lasts, 2,000 entries, would delay the erasure by hours. So a write claims its blobs for as long as it runs, and the
erasure waits for it. A copy also waits for a delete that is already on its way.

S3 cannot fence a deposed leader's delete. The next audit repairs that from the replicas.
