# The outside checks of earlier bugs, on this round's code

Each earlier bug has a script outside this repository, which uses only the commands that users type. This was their first run on 0.6's code: 2787d8f7, with an early form of 21e8cc33. Six ran at once, on a busy machine.

| Checks | Run | Passed | Found their bug | Could not judge |
|---|---|---|---|---|
| Of the losses and wrong answers that were open in 0.5.0 | 18 of 18 | 18 | 0 | 0 |
| Of bugs that 0.5.0 had fixed | 400 of 728 | 391 | 0 | 9 |

**The run is not whole.** I ended it after 25 minutes, to leave the machine to the full test suite. It covered all names that start with `run-`, and the others in alphabetical order up to `install-t`.
Seven more of `install-` are left, and all from `installer-` to `verdict-`.

## The nine

| Check | Cause | What stands for it |
|---|---|---|
| run-gate-forgets-stops, run-busy-catalog-hides-stop-from-gate, run-own-cache-runs-wheel-revoked-by-digest, run-unpacked-copy-outlives-digest, run-uv-keeps-linked-wheel-revoked-by-digest | Each first installs an unlisted archive, which now exits 5 | [Their successors](unknown-origin.md), which another engineer wrote and I have read. Copies of all five pass with `--allow-unknown-files` |
| client-lagging-mirror-is-called-unavailable | Its control installs with no signer or replica in reach, which [is now refused as stale](bugs/time-restored-vm-believes-lying-mirror.md) | `test_a_file_that_a_lagging_mirror_cannot_know_is_refused_as_stale` in tests/client/test_one_connection.py. A copy passes with `trust-clock = true` |
| authority-repair-on-empty-disk-marks-nothing-lost | Its control expects a listing without the lost version, which [was a wrong answer](bugs/authority-lost-npm-version-is-called-absent.md) and is now a 503 | `test_a_repair_on_an_empty_disk_marks_what_is_lost` in tests/cluster/test_lost_bytes.py. It has one replica and a wheel, where the check has three and a tarball |
| authority-interrupted-restore-stops-signing, authority-resume-leaves-change-half-done | My mistake. I had started the run as a shell's background job, so its programs ignored SIGINT | Both pass unchanged in the foreground, and so does the only other one that sends it |
