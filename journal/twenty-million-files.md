# Twenty million files, import, and a soak

The questions: does anything break at 20 million files? Can import reach 20,000 files a second? Does any role leak?

Nothing broke, and **the import target is missed**. Unless it says otherwise, each figure is one run with the nodes of `666948e4`,
on five cores that also ran the soak and tests. The large catalogs were in `/dev/shm`, with one replica and one mirror, so they say nothing about disks.

## Twenty million files

The first plan was to import them all. That did 4 million in 779 s (3,300 to 8,500 a second, in steps of 500,000), with the leader level at 249 MB.
The whole would have taken over an hour, so we stopped. `compare large` writes the replica's catalog and blobs directly, in 11 minutes: a million projects, with
files of 32 bytes and no manifests. Memory is anonymous memory, of the larger node.

| | |
|---|---|
| The replica serves after | 1.9 s. Its audit ran beside it for over five minutes |
| An empty mirror serves after | 372 s, with 509 MB |
| A killed mirror serves after | 2.3 s |
| A cold `keel fetch` of 700 files, three times | 0.64 to 0.65 s. Among 50,000 files, 0.49 to 0.70 s |
| Their proof | 543 to 547 bytes a file. Among 50,000 files, 400 |
| Revoking 150,000 versions, twice | 28 s and 49 s, with at most 499 MB. Urgent revocations waited at most 1.4 s and 1.7 s |
| Importing 200,000 and 100,000 more | 3,500 and 3,900 files a second |
| The replica's catalog | 6.8 GB when written, and 12 GB after those writes. The mirror's was then 11 GB |

So installs hardly notice the size. The revocation misses its goals for 2 million versions (15 s, and 1 s for an urgent one). Three things are left:

- **An empty mirror** builds its tries on one core. Buckets are independent, so several processes could share that.
- **History is 256 MB of deltas**, or 1.6 million of these files. By arithmetic, an import of over 4,400 files a second that lasts
  through a copy of 372 s leaves the new mirror behind that history. We did not try it.
- **The catalog grew by 5 GB for about 600,000 changed files.** We suspect that full pages split, and that audits' open views kept
  freed pages from being reused. The second revocation added nothing that showed. Leave room for twice a fresh copy.

## Import

The known figure of 4,000 files a second is not that of `keel import`. It is the harness's, which makes entries without reading an archive.
The command did about 700. With 10,000 small wheels and npm tarballs in 1,000 projects, on four cores, old and new alternately:

| Seconds | Before | After |
|---|---|---|
| A first import | 16.3, 13.8 | 7.5, 7.1 |
| The same again, as after an interruption | 15.3, 16.5 | 5.1, 5.2 |

The rule is unchanged: a file that cannot be read is reported, and costs no other. Three changes went in together, and none was measured alone.

- A worker gets a sixth of a batch as one job. Reading a small archive takes 330 µs, and a job for each cost about as much again. Files are dealt
  out in turn, so that a folder of a few large ones still uses every worker.
- A batch has 500 files, not 200.
- Whether a project is an upstream's is read from the proof of its files, and no longer asked for each project. Only a repeated import gains by this.

The leader spends 120 to 300 µs on a file, mostly in its one interpreter, and 20,000 a second allows 50. Its profile is flat: of the busy samples,
about 30% are the rules, 15% the blob store, 7% applying, 6% checking ops and 5% the inventory. A quarter of the rules' time is walking the trie to confirm
that a leaf is absent, which guards against damage that hides a revocation. No one change gives a factor of four. It would take planning new
files in other processes, as large revocations do, and we did not want a second way through the publishing rules just before a release.
The command itself takes 1.3 ms of CPU a file, so it would need over 25 cores, and its own main process would then be the limit.

## The soak

`python -m bench.soak --minutes 45 --workers 2 --installs 1 --readers 10`, so **45 minutes and not an hour**. It now has three replicas, intake and an agent
beside its two mirrors. That run had no time signer and no gateway. Nothing failed in 2,418 cold installs, 12,150 requests to the agent, 243 runs of uv through intake,
1,080 publishes with their revocations, 531 slow downloads and 12 full disks.

| Peak in each third | Memory, MB | Descriptors | Files, MB |
|---|---|---|---|
| Leader | 84, 89, 90 | 55, 56, 55 | 157, 159, 161 |
| A follower | 73, 75, 73 | 54, 54, 55 | 157, 159, 161 |
| Intake | 97, 97, 97 | 54, 56, 58 | 0 |
| The mirror whose disk fills | 132, 136, 146 | 110, 115, 107 | 59, 57, 53 |
| The other mirror | 118, 121, 123 | 111, 111, 106 | 52, 59, 53 |
| Agent | 50, 56, 60 | 35, 35, 34 | 59, 61, 62 |

All pass the soak's rule. But the memory of the agent and of the first mirror, and intake's descriptors, rose in every third, and a run of this length cannot
tell a filling cache from a slow leak.
