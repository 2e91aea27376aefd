# authority-revocation-on-full-disks-stops-all-installs

- **Found by:** an independent tester
- **How it showed:** Publishes filled three replicas' disks. A revocation of 6,000 digests was then committed, no replica could apply it, and all installs were refused.
- **Cause:** Only uploads to the leader were compared with the free space.
- **Fix:** See [room for an entry](../room-for-an-entry.md).
- **Test:** tests/faults/test_full_replicas.py
- **Cost:** Replicas take no files into the last GiB of a disk, or the last tenth of a smaller one. The estimates are cautious, so on full disks some large writes are rejected that would have fitted. The links between replicas have one more kind of frame, which is sent only to those that ask for it.
