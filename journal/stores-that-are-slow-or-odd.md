# Stores that are slow or odd

Seven bugs came from taking a store for fast, steady and exactly like Amazon's.

## Reading a large file

A replica held the last 8 MiB of every answer back until the whole object had its hash. That one rule caused three bugs.
Memory grew by 8 MiB for each reader. A slow store gave the asker nothing for longer than it would wait. And damage near
the start of a long file was passed on until its end, so every retry got the same bad bytes.

| Option | |
|---|---|
| Hold bytes back for 2 s at most, and allow 64 readers at once | Not built. It refuses the 65th cold mirror, sends bad bytes from a slow store, and leaves the third bug |
| **Check each MiB against the manifest's hashes** | Clients already do so. It ends all three, and a range no longer reads the whole object |

With 300 slow readers a replica takes 748 MB where it took 2,452. The 9 MiB that never came now take the store's own 16 s.

- A manifest is the publisher's word. A wrong one would make both copies look damaged for good, and fail every backup. So
  after a mismatch, the file goes by its whole hash again, until a repair shows that the copy was at fault.
- A blob without such hashes is still held back as before. Every file of over 1 MiB that keel has described has them.
- A store may hang up on a connection whose reader has stalled. After the first chunk that does not make the store count
  as down. If it is, the next request finds out.

## The audit

The fleet's listing has some 20,000 pages, and each failure began it again. It now keeps its place. A pass that has met an
outage has not seen what was lost behind it, so the status waits for one more from the start. A pass that was broken off
also used to count as having read the copies whose turn it was, which skipped them for 30 days.

## Unfinished uploads

MinIO lists them only for a whole key or for no prefix, as a tester saw on its release of 2025-01-20. keel now asks in both
ways. Asking by key for every erased blob would double the requests of a large revocation, so blobs that are known to be
too small for parts are left out.

## A restore

It copied the backup's folder, which is as large as all the stores hold. Leaving out only the large files would have been
the smaller change, but small ones are most of two million. So it reads the packs, and applies the running replica's rule:
a file is left out if stores in two regions have it, and one of those copies is read and sound. Sizes alone would have
dropped the backup's copy of a file that had rotted in both.
