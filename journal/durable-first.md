# A durable store claims nothing before its sync, and cuts nothing on its index's word

## The problem

The blob index was treated as the truth about the packs: whatever followed a pack's indexed length was a killed
writer's leftover, and was cut off. But SQLite cannot tell a damaged frame in its log from a torn write, and drops
all later rows in silence. A replica's log holds up to 150,000 pages. One flipped bit destroyed 8 of 8 confirmed
files at the next publish, and 6 of 6 at a mere start, because a start repeats old erasures.

In the other direction, a large blob got its row before its name was synced. After one failed sync, the next
request found row and file, and gave a receipt.

## Options

| For records beyond the index | |
|---|---|
| Raise `Damaged`, and rebuild the index | It saved the files in a trial. But every kill during a write leaves such a tail, and a rebuild hashes every pack |
| Never cut, and begin a new pack | The files stay hidden, and revoked bytes among them are never erased |
| **Index only the tail** | The rebuild's own code, from an offset. A killed writer's record gets a row, and is then erased or collected like any other |

The first write after a start looks at every pack on disk, and later writes at the open one: five bytes after the
indexed length, which are zeros unless a record begins there. A cache still cuts, since it has confirmed nothing.

| For a failed sync | |
|---|---|
| Delete the file | It may have replaced an earlier, confirmed copy |
| **Write the row last** | A kill can then leave a file without a row. The scrub used to answer that with a full rebuild, and now syncs the name and adds the row. An erasure unlinks by name |

A row left from a lost copy would vouch for the new file as soon as it is renamed, so that row is deleted first.

The same order holds for erasing: a cache now syncs the zeros before it deletes the row. `disk.make_folders` syncs
each new folder in its parent.

## What went wrong

- `make_folders` first returned at once if the folder existed. A client's home is often made by other code, which
  syncs nothing, so the trusted state was still at risk. It now syncs an existing folder's entry too.
- Indexing a tail needs room in the index, which a full disk may not have. So an erasure first wipes what has a row,
  and a write whose row fails cuts off its own records at once.

## What is left

- Large files whose rows were lost count as missing until the first scrub, one `max-age` after the start.
- If the index loses rows and the first header after them is also zeroed, the records behind it are still cut.
- No cost was measured.
