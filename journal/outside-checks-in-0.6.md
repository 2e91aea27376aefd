# The outside checks of earlier bugs, on this round's code

Each earlier bug has a script outside this repository, which uses only the commands that users type. This was their first run on 0.6's code: 2787d8f7, with an early form of 21e8cc33. Six ran at once, on a busy machine.

| Checks | Run | Passed | Found their bug | Could not judge |
|---|---|---|---|---|
| Of the losses and wrong answers that were open in 0.5.0 | 18 of 18 | 18 | 0 | 0 |
| Of bugs that 0.5.0 had fixed | 400 of 728 | 391 | 0 | 9 |

**That run was not whole**, and [a later one](#the-whole-run-before-the-release) is. I ended it after 25 minutes, to leave the machine to the full test suite. It covered all names that start with `run-`, and the others in alphabetical order up to `install-t`.
Seven more of `install-` are left, and all from `installer-` to `verdict-`.

## The nine

| Check | Cause | What stands for it |
|---|---|---|
| run-gate-forgets-stops, run-busy-catalog-hides-stop-from-gate, run-own-cache-runs-wheel-revoked-by-digest, run-unpacked-copy-outlives-digest, run-uv-keeps-linked-wheel-revoked-by-digest | Each first installs an unlisted archive, which now exits 5 | [Their successors](unknown-origin.md), which another engineer wrote and I have read. Copies of all five pass with `--allow-unknown-files` |
| client-lagging-mirror-is-called-unavailable | Its control installs with no signer or replica in reach, which [is now refused as stale](bugs/time-restored-vm-believes-lying-mirror.md) | `test_a_file_that_a_lagging_mirror_cannot_know_is_refused_as_stale` in tests/client/test_one_connection.py. A copy passes with `trust-clock = true` |
| authority-repair-on-empty-disk-marks-nothing-lost | Its control expects a listing without the lost version, which [was a wrong answer](bugs/authority-lost-npm-version-is-called-absent.md) and is now a 503 | `test_a_repair_on_an_empty_disk_marks_what_is_lost` in tests/cluster/test_lost_bytes.py. It has one replica and a wheel, where the check has three and a tarball |
| authority-interrupted-restore-stops-signing, authority-resume-leaves-change-half-done | My mistake. I had started the run as a shell's background job, so its programs ignored SIGINT | Both pass unchanged in the foreground, and so does the only other one that sends it |

## The whole run, before the release

All 761 checks ran, in two parts, six to eight at a time on eight cores of a busy machine: the 344 that had not run yet at ad35266f, and the other 417 at 02bbc1ed. That includes those of the bugs that 0.5.0 still had.
737 passed at once. **Four of the other 24 found three faults of this round that no test of ours had**, and all were in the part that had been put off.

| Check | Cause | Outcome |
|---|---|---|
| maven-jitpack-snapshot-not-found | A change for speed [brought the bug back](bugs/maven-jitpack-snapshot-not-found.md) | Fixed, and it passes |
| load-slow-link-refuses-valid-installs, load-paused-agent-hangs-install | [An upgraded pip](unknown-origin.md#comparing-files) refused the install | Fixed, and both pass |
| stop-feed-misses-public-namesake | The check [admits the file that it compares](bugs/check-admits-what-it-compares.md) | **Open.** A copy that waits for the feed first passes |
| run-documented-refusals | [Open](open/run-documented-refusals.md), as before | |
| Seven of the nine above | As above | |
| intake-cut-off-mirror-sends-uv-elsewhere, outage-saved-publish-called-missing, promise-agent-calls-saved-project-unlisted | Their controls install with no signer or replica in reach | Copies pass with `trust-clock = true` |
| stop-revoke-after-feed-hold-misses-bytes, report-check-needs-upstream | Each first installs an unlisted archive | A copy of the first passes with `--allow-unknown-files`. The second has [a successor](unknown-origin.md) |
| upgrade-election-shuts-out-remaining-replicas, authority-election-during-upgrade | They mix nodes of releases before 0.5.0 | [Their successors](finishing-an-upgrade.md#the-testers-scripts-that-mixed-releases) |
| operator-deployed-cluster-cannot-gain-intake | It looks for the command in `keel admin` and `keel up` | The command is `keel deploy --apply`, which [a tester has used for this](a-trial-of-the-operators-features.md) |
| load-short-surge-starves-installs | It uses the benchmark's old guess at capacity | `target overload`, at a fixed rate. It [misses its goal](the-servers-last-targets.md#overload) at five times the rate |
| authority-many-lost-files-end-all-fetching, authority-merge-of-huge-catalog | Publishing 52,000 files took over their 120 s, on those eight cores | Both passed in a second run, on more cores. Publishing 20,000 took 17.1 and 14.2 s, in turns with 15.2 and 14.6 for 0.5.0 |
| authority-joint-holds-name-early-version | If the second hold starts after the first has ended, the check counts its one line in the log as a file that was still allowed. The log shows all 9,000 held by the first one's version | It failed in two runs and passed in a third, beside a run of 0.5.0 that passed |

No second engineer has checked the changed copies.
