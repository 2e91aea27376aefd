# The audit log lives in the catalog

## The problem

Who changed what cannot be recomputed, so it has to be as durable as the change: through compaction,
wiped disks, backups and the merging of two histories. It must also stay cheap when 2 million
versions are imported.

## Options

Only the last was built.

- **Read the consensus log.** It is compacted, and its entries are deltas that name nobody.
- **A table or file beside the catalog.** It would need its own snapshot, backup, audit and merge.
- **A "who" on each entry.** That enlarges every proof of every install, and remembers only the last
  change: a hold and its release would leave nothing.
- **Leaves whose keys sort by version.** A key's first 16 bits pick its bucket, and catalogs travel
  whole buckets at a time, so the log would be one ever-growing bucket. Hashing a page number into the
  prefix spreads it, but a reader must then step through pages, and `keel repair` makes the version
  jump to the time in milliseconds.
- **Leaves keyed by their own hash, with a derived index.** They spread like all others. Each node
  builds the index by version and by action as it builds that of names, and the audit checks it. Two
  histories merge as a plain union.

A leaf names what it changed by catalog key, 24 bytes a file, because leaves are never deleted or
renamed. It holds at most 256 keys, since any leaf can turn up as the neighbour in a client's proof
of absence. Only changed leaves are noted, so a write that is sent again after a failover is logged
once, and one that changes nothing still makes no version.

The price: mirrors carry the log, and any token that reads could read it, until [format 2](format-2.md#the-audit-log-was-in-the-proofs)
made it need the scope `audit`.

## Measured

`python -m bench.incident DIR`, one run each, on a shared 32-core AMD EPYC at a load average of about
20. It plans and applies in one process, with no network, and its entries have no manifests.

| With 2 million versions of 200,000 projects | |
|---|---|
| The log's share of the deltas | 48 of 312 MB |
| The newest 50 events | 33 ms |
| Recent revocations, which the web page polls | 0.1 ms |
| One project's history, which reads the whole log | 120 ms |
| The web page's search: by prefix; through all names | 0.2 ms; 160 to 230 ms, in slices of 10 ms |

Noting the steps took 7.8 s of that import's 138 s, as it built two lists for every file. Looking only
at a publish's last changed leaf brought it to 0.2 s of 11 s, for 200,000 versions.

## What went wrong

The plan's list of changed leaves was first emptied by `Plan.take`. Intake's plan overrides that
method, so an advisory would have been logged with the files of those before it. The log now empties
the list itself when it reads it, and a test revokes two advisories at once.
