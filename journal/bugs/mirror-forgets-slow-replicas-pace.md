# mirror-forgets-slow-replicas-pace

- **Found by:** a test that failed once, and otherwise took 52 to 58 s where its waits add up to 10
- **How it showed:** With a replica that tells the time after 4 s, a fresh machine's install took about 55 s, or was refused as stale after 120 s.
- **Cause:** One patient call learnt the replica's pace. A brief call that had begun meanwhile then timed out, and erased it.
- **Fix:** Only a patient call's timeout does. That test now takes 13 s.
- **Test:** tests/node/test_stamps.py
- **Cost:** After a cut, deadlines stay long for up to 15 s more.
