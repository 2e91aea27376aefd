# A quicker CI

## The problem

`.ci/run` took 36 minutes on 32 cores: 2 to set up, and the rest for lint, 9,312 tests on 22 workers, and the open bugs. The aim is 15, with no check of keel dropped.

My first guess was that the tests mostly wait, so that more workers would do. That was wrong: with 22 workers the machine was 65 to 80% busy. Samples of the
running processes showed where. Replicas had 27%, the pytest workers 20%, mirrors 14% and `keel up` 7%, and about half of all samples were of processes that had used
less than 0.75 s. So the suite mostly imports Python modules. A cluster of one replica and two mirrors cost 2.4 s of CPU before it served.

## What each change gains

The machine ran others' work all the while, up to 330 runnable processes. So these are CPU seconds and counts, or both sides ran at once on the same cores.

| Change | Before | After | How it was measured |
|---|---|---|---|
| Up to ten stale cells share a cluster and an outage | 1,300 s of workers, 290 s of CPU | 486 s, 184 s | uv's 37 cells, once. "After" also has the cheaper starts below |
| The controls move to `make matrix` | 774 cells | 516 | Counted |
| A worker stays with one file | Up to 1,969 starts of a file's shared cluster | 165, and one for each worker that comes to help | Counted: 165 files have 3,213 such tests, and each started on as many as 22 workers |
| The tests trust one CA, and not the machine's 144 | 0.62 s | 0.49 s | CPU until a mirror reads its configuration, median of 7. aiohttp loads them twice as it is imported |
| Nodes import with the garbage collector off | 0.70 s | 0.57 s | CPU of a replica's imports, median of 7 |
| `processes.find` reads `/proc` without `Path` | 0.088 s | 0.062 s | One search of 1,300 processes, median of 7. A test's cluster makes four or more |
| 32 workers, longest files first | 22 | 32 | Not measured alone |
| Lint runs beside the set-up, and the open bugs beside both it and the tests | In turn | Side by side | Not measured alone |

The largest cause was not in the list that I started from. `--dist loadgroup` deals out ungrouped tests one by one, so a fixture "for a whole module" was started again for most tests.
`--dist loadfile` would leave one worker with a file of half an hour. `tests/support/scheduling.py` keeps a worker with its file, and sends a free one where the most seconds are left for each worker.

## The result: 26 minutes, so the aim is missed

One whole run, at 69b11db1, with 9,354 tests, while some single tests and small clusters ran beside it. The set-up took 2.3 minutes, with lint and the saturated fleet's test inside that.
The tests took 24.2, with the other open bugs inside that. I had estimated 12.5 from the table above, having put the old suite's CPU too low.

- The last 3 minutes were a tail: the first workers were free after 20.9. `test_differential.py` had a guessed weight and started last. `tests/durations.json` now has that run's times. That should give about 24 minutes, which is not measured.
- Until then the cores were 90% busy, so more workers gain nothing. 15 minutes need about 40% less CPU.
- Samples of the processes' CPU, which miss the shortest ones, came to 28,000 s: replicas 4,900, agents 4,100, mirrors 3,300, the pytest workers 2,800, Java 1,900 and `keel run` 1,300.
  More than half of the nodes' and agents' share fell in their first 0.9 s. So the next gains are cheaper starts of the agent and the nodes, which users gain from too, and the first option under "What I did not take".
- No file has more than 5%. The largest are `test_js_paths.py` with 2,130 s of 41,700 of the workers' time, and `test_jvm_paths.py` with 1,460.

## What moved or was merged

- **Controls.** Each cell `INSTALLER-PATH-control` of `test_python_paths.py`, `test_js_paths.py` and `test_fallback_paths.py` is unchanged, but runs only with `--controls`, which `make matrix` passes.
  So CI no longer notices a path that cannot leak, or an agent that fails as a control's registry: run `make matrix` before a release.
  Those of Cargo, Go, Maven and Gradle still run in `make test`.
- **Stale cells.** Each `INSTALLER-PATH-stale` is now part of one `INSTALLER-outageN-stale`. It keeps its own machine, agent and package, and every assertion: it works while allowed, `keel run -- true` comes to exit 4,
  and its attempt is refused as stale. What differs is that the cluster has the other cells' packages, that up to nine other cells are prepared between its valid run and the outage, and that the attempts run at once.
  A failure names its path. The revoked cells are as they were.
  The matrix's clusters have a signer, since an install that gets no signed time is refused whatever the beat's age.
- **Ten scripts of open bugs** became tests, each with the script's trigger, sizes, limits and control. Each was seen to fail at `expect_fixed`.
  The other six went with their bugs' fixes, and then the 3,334 lines of kits.

  | Script | Now in `tests/known_bugs` | What differs |
  |---|---|---|
  | `authority-merge-of-huge-catalog` | `test_merges.py` | It stops at the first change of leader, which already decides it. With 500 files it passes |
  | `authority-trial-restore-locks-machine-out` | `test_trials.py` | The copy is a copy of the cluster's folder with other ports |
  | `fleet-saturated-installs-fail` | `test_saturation.py` | |
  | `upgrade-election-shuts-out-remaining-replicas` | `test_upgrades.py` | 0.4.0 comes from `released_keel`, without its C code, and `keel up` restarts an old leader that has ended |
  | `image-look-at-tag-loses-pulled-image`, `image-min-age-lists-what-it-refuses` | `test_pull_through.py` | Upstream is a real docker-registry |
  | `run-documented-refusals` | `test_valid_work.py` | A test for each case. Two of the four pass, as in the script |
  | `install-pnpm-other-places-name-keels-store` | `test_valid_work.py` | A test for each case, of which three pass. It adds `more@1.0.0`, since that upstream has no page for `latest` |
  | `check-other-list-fails-clean-environment`, `run-worker-that-drops-root-is-denied` | `test_valid_work.py` | |

## What I did not take

| Option | Numbers | Why not |
|---|---|---|
| Debian's or conda-forge's Python, which are built with profiles | A replica's imports take 0.59 and 0.60 s, against 0.70 with pyenv's | The largest gain that is left. CI would test another interpreter than developers have, and conda-forge's lacks some calls. `make setup PYTHON=...` tries it |
| Fork `keel publish` and `keel revoke` from a process that has imported them | About 0.2 s for each of some 5,000 calls: an estimated 5% | The tests would no longer run the command as users do |
| One cell for both the outage and the revocation, as Cargo's has | Would spare 258 machines | A refusal as stale may empty a cache, and the revoked attempt would then prove less |
| One cluster for the tests that start their own | 1,260 tests, at about 2 s of CPU each | Most kill, restore or configure it. Each would need reading |
| Poll less often in `eventually` | At most 2% | It would change the timing of the fault tests |
| All open bugs beside the tests | | The saturated fleet's 90 busy loops have one core, and the benchmarks' tests pin nodes to cores. It runs during the set-up |

The control of the huge merge failed once with 340 runnable processes, and held with about 200. The old CI alone had 13 to 72.

## Ports

The counter of loopback ports lay in `TMPDIR`. Two runs with different ones, and the demo's tests, had counters of their own, and could be given the port of another's stopped node. It is now in `/tmp` whatever `TMPDIR` says.
Other users, and containers that share the network but not `/tmp`, still count for themselves.
