# A catalog that reads well and cannot be written

## The problem

`test_a_replica_with_flipped_bits_everywhere_is_repaired` failed now and then: a replica logged
`mdb_put: MDB_CORRUPTED` every 2 s and never healed. The bit had hit LMDB's list of free pages. Only a
write reads that list, so every audit passed. Two more faults came from trusting the audit's one bit of
answer: LMDB's `MDB_PANIC` after a failed write of a meta page lasts until the file is opened again, and
"Permission denied" was reported as damage, for which every node erased a sound catalog.

## Options

- **A trial write at the end of the audit.** Not built. It reads only the first record of the free list,
  while a commit also writes the last, and it takes the writer's lock from a process of low priority.
- **Empty the catalog when a write fails.** Not built: a lone replica has nobody to copy from.
- **Copy all rows to a new generation**, which we do. A write that LMDB fails, or a crash, leads to an
  audit, and a catalog that passes is copied table by table in the audit's process. The copy has a new
  free list and lock file, and keeps the recent history, so followers notice nothing. It is in
  `CatalogWriter`, so replicas, mirrors and intake share it. It needs room for a second copy.

`MDB_PANIC` aborts the node, as the watchdog does. A copy would cure that too, but not on a full disk.

## Not everything is damage

An audit that is denied access now ends as "could not be audited", and the node does not start. The loop
that restarts a mirror had the same mistake, also for a full disk. A catalog that is damaged is kept in
`catalog/damaged` until another node has sent a whole one. Nothing reads it by itself.

## A second cause of the same test's failures

After the fix it still failed once, in another way. A shortened copy of it failed in 1 of 90 runs: the
damaged leader called a file "unlisted" that it had just confirmed. Lowering LMDB's count of transactions
in the lock file gives the same refusal at will. A commit then succeeds, and readers keep the version
before it, so the leader plans and signs without that write. A replica now checks that each commit shows,
and aborts if not. Which bit the random runs had hit was not established.
