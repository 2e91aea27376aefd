# Format 5 of the catalog

## The problem

Fixes had given new meanings to fields of format 4. `Hold.claimed` spares a named upstream's files, `Hold.via` can name an image's index, and a tag's `reason` is its former digest.
Reading 666948e4 shows that it decodes all of these and misreads some: it holds the spared files, and has no code to end a hold that came by an index.
A hold also needed the dates of its records, which a leader of format 4 would drop whenever it rewrote the leaf.

A new format had its own known bug. Any election after a bare majority was upgraded changed the format, and shut the other replicas out.

## When the format changes

| Option | Outcome |
|---|---|
| Once a majority reads it, as before | One stall and one crash stop all revocations. |
| A new leader gives way while an old replica is in touch | Not built. The stalled replica is out of touch at the election, so this misses the case. |
| It gives way for a fixed time | Not built. No beat is signed meanwhile, in every ordinary upgrade too. |
| It writes format 4 until every replica is in touch and reads 5 | Chosen. Format 4 needs no conversion, so the change is one setting. |

While the catalog is at 4, intake sends neither of the new ops. A replica that never returns keeps it there until it is replaced.
An old replica that leads again in that time can still misread the three fields. A catalog of format 3 has to be converted before any write, so the upgrade from 0.4.0 keeps the bug.

## Where a record's date goes

| Option | Outcome |
|---|---|
| One mark for each feed: its newest date | Records are exported long after their dates, so a lagging state can have the newest date and lack a record. |
| One date for each hold | With two feeds, one's newer copy hides that the other has gone back. |
| One date for each hold and feed | Chosen. A feed whose URL changes starts without dates. |

These were compared by reasoning, and nothing was timed.

## A wrong guess

The dates were first a field of `DatedAdvise` with an empty default, on the belief that `omit_defaults` leaves it out. msgspec writes every field of an array-like struct,
so an old leader would have rejected each advisory of an upgraded intake node. They are an op of their own now, and tests/migration/test_format_4.py sends an advisory after each step.
