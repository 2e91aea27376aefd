# install-full-disk-refuses
- **Found by:** an independent tester of the clients.
- **How it showed:** with the disk of `KEEL_HOME` full, `keel install` and `keel run -- npm ci` failed for lack of space.
- **Cause:** the store and the installers' caches had no other place. The record of what was served and each new leased file needed room too.
- **Fix:** `keel install` unpacks beside the tree. npm, pnpm, Yarn, Bun and uv get an empty cache in `TMPDIR` for that one command, the record stays in memory, and spare files take the leases. See [the design](../sequences-of-installs.md#the-store).
- **Test:** tests/installers/test_full_home.py, and test_only_the_projects_full_disk_stops_an_install in tests/install
- **Cost:** nothing is cached meanwhile. It was tried on tmpfs only. An agent still cannot start on a full disk, and Poetry, Maven, Gradle, Go, Cargo and an installer that is started by its path keep the vetted cache.
- **Attempt to break it:** An independent tester only read the change and ran one of its tests, and found nothing.
