# promise-mirror-restarted-in-outage-serves-nothing

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Mirrors that restarted while a majority was down answered 503, with a fresh beat and the file.
- **Cause:** A start always needed a majority, since the disk might be a backup.
- **Fix:** A marker outside the data folder has the last beat that was passed on. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** tests/promises/test_p4.py::test_a_mirror_that_restarts_in_an_outage_serves_what_it_did
- **Cost:** A small write to `marker-dir` for each beat.
- **Attempt to break it:** An independent tester restarted a mirror in an outage, with peers and clients of 0.3.0: it
  served, and withheld the revoked file. On a disk from before the revocation it served nothing, in two starts.
