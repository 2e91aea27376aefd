# install-full-disk-refuses-large-file

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** `keel fetch` of 3 MiB to another disk exited 1 while `KEEL_HOME` was full.
- **Cause:** A large file could be received only into the cache.
- **Fix:** Its room is reserved first, and failing that it goes to a temporary file. See [machines out of the ordinary](../unusual-machines.md).
- **Test:** tests/client/test_odd_machines.py::test_a_large_file_arrives_while_the_home_is_full
- **Cost:** `TMPDIR` needs the room then.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
