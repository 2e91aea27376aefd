# run-nfs-home-refuses-every-command

- **How it showed:** With `KEEL_HOME` on NFS, every `keel run` exited 1 with "Bad file descriptor". After a killed install of Python packages, no later one worked.
- **Cause:** NFS gives a shared lock only to a reader, and an exclusive one only to a writer.
- **Fix:** Those files are opened for both. So are the spools of dead processes, which were never removed there.
- **Test:** tests/installers/test_unusual_homes.py, with a preloaded library that applies that rule. No real NFS was used.
