# stop-waiting-all-versions-destroys-fix

- **Found by:** an independent tester of the core
- **How it showed:** With `--yes` and a network that was away for some seconds, a fix that was published after the
  command's start was revoked for good.
- **Cause:** Only people's holds and releases were dated, so a publish counted as earlier.
- **Fix:** Publishes are dated too ([design](../dating-a-command.md#what-else-has-a-date)).
- **Test:** tests/stops/test_overlaps.py::test_revoking_all_versions_spares_a_fix_that_is_published_while_it_waits
- **Cost:** Each version with a publish rewrites a setting of about 1 kB. Not timed.
- **Attempt to break it:** an independent tester revoked all versions right after a publish, after a restore, and at each step of a rolling upgrade from 0.3.0, and none was spared. After a wait among many other publishes one was: [stop-all-versions-spares-earlier-version](stop-all-versions-spares-earlier-version.md).
