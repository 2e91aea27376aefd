# Following the leads

Independent testers had seen each of these once, or only in the code.

## The core

| Lead | Outcome |
|---|---|
| One replica's list decides where a write token goes | Fixed earlier (`client-one-replicas-list-gets-write-token`; its journal entry exists, not rerun) |
| A corrected clock and a replayed beat look like a fork | Fixed (`time-corrected-clock-locks-client-out`) |
| An interrupted revocation leaves its version open | Fixed earlier (`authority-interrupted-revocation-leaves-version-open`; its journal entry exists, not rerun) |
| An overload outlasted its load with 60 mirrors | Not reproduced (one run with 60 starved mirrors and 40 clients: a fetch took 0.3 s right after the load) |
| A restarted replica lacked 81 files | Refuted as a loss (by reading: one replica, still fetching; the inventory now retries during its count) |
| An upload of hours loses bytes to the collection | Open (`authority-collection-outruns-long-upload`; shown with a faster collector, no fix attempted) |
| A very large revocation once gave up | Not reproduced (one run: 150,000 unlisted digests on three replicas took 8 s) |
| A damaged catalog over 256 MB crashes each start | Fixed (`authority-large-damaged-catalog-never-starts`) |
| A full btrfs or ZFS leaves no room for revocations | Fixed later for btrfs (`node-full-btrfs-blocks-revocations`) |
| A shared cache on a hung file system | Fixed earlier (`shared-hung-folder-hangs-installs`) |
| Files over 4 GiB | Refuted (by reading journal/plain-files.md, which has a run with 5 GiB; not rerun) |
| SharedWorker._call blocks the event loop | Open (`shared-hung-folder-stalls-agent`; shown by a test, no fix attempted) |
| A missing or damaged lasting marker gives no warning | Fixed (`authority-missing-lasting-marker-is-silent`; in the node's log, not in `keel status`) |
| The lasting marker is not synced | No time; unchanged. By reading, it misses only a disk from the last seconds before a power cut, as spec/consensus.md says |
| Test 4a2ead13 | Fixed earlier (by reading: the total of requests is bounded again, at 1.5 a mirror; the old 20 mirrors cannot hold with P5) |
| Test c37f4477 | Fixed earlier (`mirror-busy-neighbour-starves-fallback`; by reading, a test of that name for shared turns is back) |
| Test cccefcb6 | Refuted (by reading: the one assertion that it removed, `<= 2`, became `== 1`) |
| Test aa55d9f8 | Refuted (by reading: the same three bounds, with the delay on the mirrors; both clients' bare connections are no longer counted) |
| Test 544b8523 | Refuted (by reading: it still requires equal counts, of the least and not the commonest run; it would miss extra requests that come only sometimes) |

## `keel run` and the gate

| Lead | Outcome |
|---|---|
| A zipapp with a shebang | Fixed earlier (`run-zipapp-runs-bundled-revoked`); its test passes |
| `npx` trees in a restored cache | Fixed (`run-restored-tool-runs-edited-files`), unless the tree has an install script or lost its dates: Open (`run-edited-cache-is-trusted`) |
| Edited files in a cache | Fixed for installs by uv, Bun and Yarn 1 below the gate (`run-edited-cache-reaches-projects`); the rest is Open (`run-edited-cache-is-trusted`) |
| A renamed installer that may be run but not read | Fixed (`run-unreadable-installer-goes-unjudged`) |
| A restarted agent forgets a command's indexes | Fixed (`run-restarted-agent-forgets-indexes`) |
| The launcher forks its witness late | Fixed (`run-launcher-watches-too-late`) |
| A Gradle daemon's denial goes to another command | No time. By reading it is true, only for a Gradle build that fails anyway; the manual now says so |
| A lockfile keeps the agent's address | Refuted for a plain add by npm, pnpm, both Yarns and Bun (ran each); an existing test covers Python |
| Cargo's `config.json` keeps the agent's address | Open (`cargo-keeps-agents-download-address`) |
| A stopped Go module fails a valid one below its path | Refuted (`go mod tidy`, `get` and `run` pass: tests/golang/test_nested_modules.py) |
| A fork with a stopped name is denied | Fixed earlier (`run-git-fork-is-refused`); its tests pass. Not tried: one with an install script that is added on the command line |
| Deleting `KEEL_HOME/run` under a live agent | Fixed earlier (`run-deleted-folder-strands-agent`), by reading |
| Ordinary users, full disks, ARM64 | No time |
| Tests of 6a0dbeed | Refuted: the dropped assertion is back, by reading |
| Tests of 0a38a55d and ed055274 | By reading most of both diffs: the assertions on eviction and exempted sources are back. I restored pnpm 10's proxy in a workspace, and a refusal beside a script's log (now on keel's own stderr). Still less than before: a refusal may leave other packages (LESS-18), no running install is killed (RUN-4), `bun patch` is not tested, and three cases in test_js_work.py accept other outcomes so long as nothing stopped is installed |
| Five tests in journal/three-defences.md | Open for two (`run-installer-past-proxy-is-refused`, `run-worker-that-drops-root-is-denied`). The other three stay for that journal's reasons, by reading |
| The manual on commands in an outage | Fixed in docs/installers.md |

## Names and stops

| Lead | Outcome |
|---|---|
| The property in test_holds.py fails under other seeds | Fixed (`stop-changed-advisory-frees-spared-copy`, class A). It failed for 3 of the first 5 seeds, and now holds for all 125 that were run |
| The property in test_rules.py fails under other seeds | Refuted (the test was wrong: an advisory may end a hold that it placed before the name was published). Replaced; holds for all 131 seeds that were run |
| `--reserve maven/com/acme` covers nothing | Refuted (ran the parser: it is rejected, also with `/` or `*` after it) |
| Go's sub-paths reach the public proxy despite `--upstream-names` | Refuted (ran the matcher: paths below a name, and /v2, are covered). A shorter path, such as corp.example/team for `corp.example/team/*`, is not covered; no real `go` was run |
| Comparing another index's file admits the stranger's first | Open (`intake-comparison-admits-strangers-file`; reproduced with pip, no fix tried) |
| One garbled record stops a new cluster's admissions | Refuted as a bug (by reading: it is so, as the documented cost of `intake-unread-record-admits-malware`) |
| A withdrawn record showed 13 s late | No time |
| Poetry, Maven and Gradle against the namesake bugs | No time |
| Two intake nodes against the namesake bugs | No time (a tester's `intake-second-node-is-never-asked` is fixed) |
| e249fbf4: `--all-versions` revokes nothing if a publish lands | Refuted (by reading the manual and the tests' names only: it exits 4, so nothing is confirmed and lost) |
| e310f591 deleted a test | Refuted (by reading: it needed an intake from before 0.3.0, which the changelog says cannot run beside this release) |
| `keel release sha256:` of 20,000 identical files | Fixed (`stop-release-of-identical-files-deposes-leaders`) |
| upgrade-leaves-holds-without-dates has no pytest | Fixed (tests/migration/test_format_4.py) |
| The help of `--upstream` lacks `oci` | Fixed |
| A feed's `?token=` is lost for its records | Fixed (`intake-feed-token-is-lost-for-records`) |
| A feed's `next_page_token` is ignored | Fixed (`intake-feed-pages-are-not-followed`) |

## Images and the hook

| Lead | Outcome |
|---|---|
| The replicas' collector may race a new push of a dropped layer | Refuted by reading: a push takes its blobs out of the collection under its lock, before it checks that they are there |
| A pull by tag that joins an older look gets the previous image | Fixed by [sharing work in rounds](sharing-work-in-rounds.md), by reading |
| Newer containerd names a remapped snapshot differently | The hook drops the suffix since c9769b30. Not run: the tests have only containerd 1.6 |
| CRI-O with conmon-rs would get a false all-clear | Fixed in c4a951a0: the check exits 1. Tested with a stand-in of that name |
| A large first layer sends no header for 75 s | Open (`image-slow-first-layer-sends-no-header`). An early 200 could not carry a refusal, and redirects would multiply the wait in an outage; neither was built |
| An upstream below a path prefix gets the wrong `/v2` | Fixed: a path that has `/v2` is taken as it is, and a test shows it |
| `skopeo login` at the agent takes any password | Fixed (`image-login-takes-any-password`) |

## Recovery

| Lead | Outcome |
|---|---|
| A revocation at a log's end holds no copies | Fixed earlier (authority-log-end-revocation-spares-copy); its test passes |
| Merged sign-in rules end no tokens | Fixed earlier (authority-merged-sign-in-rules-end-no-token); its test passes |
| A late merge escapes `--all-versions` | Fixed earlier (authority-merge-escapes-all-versions and two successors); their tests pass |
| A broken-off merge marks no lost files | Fixed earlier (authority-resumed-merge-marks-nothing-lost); its test passes |
| A restore misses held blobs that a mirror has | Fixed earlier (authority-restore-calls-held-file-lost); its test passes |
| `/v1/status` raises KeyError during a merge | Fixed earlier (authority-merging-survivor-gives-no-status); its test passes |
| A left-out mirror does not know a replaced leader's token | Fixed earlier (authority-replaced-leader-cannot-merge-mirror); its test passes |
| A joined mirror on a subdomain of a fixed host | Fixed as far as X.509 allows (operator-removed-mirrors-host-cannot-join): it still cannot join, but is refused with the reason, and the manual says so. Unit test only |
| A release after a restore does not end the lost history's hold | No time |
| A rotten object makes a store count as down | No time |
| A read error on one large file may end a restore; keys without GetBucketVersioning may stop audits | No time |

## Installing, checking and access

| Lead | Outcome |
|---|---|
| One tree had two wrong packages after damage to the store | Fixed earlier, by reading (journal/what-verified-means.md: a wheel that was just unpacked was linked unchecked). Later damage through hard links is documented; which of the two the tester met is unknown |
| `keel fetch` refuses two versions of one plain file | Refuted today (`test_a_plain_file_is_found_in_a_folder_and_in_an_archive` fetches two, and passes) |
| `KEEL_LAY_FIRST` was not tried | Refuted only as far as tests/install/test_laying_first.py goes, which passes; nothing more was tried |
| The hand-over to Poetry, PDM and Pipenv was not tried | Refuted for safety (real PDM 2.30.1 and Pipenv 2027.3.4: a valid lockfile installs, a revoked package that stays gives exit 3, a new install of it fails; Poetry by its existing test). That last failure prints the refusal but has the installer's exit code 1, not 3, as docs/install.md says of an installer's failure |
| Jobs that share a HOME overwrite each other's `keel login` | Fixed (`access-jobs-overwrite-each-others-sign-in`) |
| One rule with `keys` stops discovery for its issuer's others | Fixed earlier, by reading (`access-one-clusters-key-signs-for-another`) |
| `keel who` once exited 6 on saturated cores | Not run, since it needs saturated cores. By reading, a mirror that does not answer in time makes the answer incomplete, as it should |
| `keel log` omits a token's expiry | Fixed (`access-log-omits-tokens-expiry`) |
| Manual: erasing from the shared cache | Fixed (docs/sharing.md now says what the spec says; by reading) |
| Manual: whether a person's hold reaches copies | Fixed (docs/incidents.md; ran it: only a copy whose own metadata names the held version is stopped) |
| Manual: comparison lacks images and plain files; spec/README.md lacks two pages | Fixed |
| Yarn 1 needs `always-auth` at a gateway | Fixed (docs/rollout.md; real Yarn 1 fails without it and installs with it) |

## Later leads, not yet tried

| Lead | Outcome |
|---|---|
| A gateway resets a waiting push, with no status, once an outage passes `max-age` | Seen four times, with no passing control |
| A finished Yarn 4 install exited 1 after its agent was killed | Seen once |
| Writes stalled for 30 s after the leader died during a large revocation | Seen once, on saturated cores |
| Under `keel run`, installers fail if only `KEEL_HOME` is full | Seen nine times in one run |
| Four withdrawn records took 12 s against a limit of 10 | Seen in one run, on saturated cores |
| Damage to a backup's label file gives "not a backup of this cluster" | Seen once |
| A later drop-in or a longer prefix may override keel's settings for Podman | By reading |
| One 404 from upstream removes a tag, which then stays lost through an outage | By reading |
| Intake's queries have 16 turns for all upstreams | By reading |
| An install that starts while another's launcher is paused across an agent's restart may end that one's refusals | By reading |
| A layer that is revoked as plain tar or zstd, or by a team's token, starts in another compression | By reading; part of `image-some-copies-outlive-a-stop` |
| A mirror asks each intake node once, so one that is silent for 3 s is not asked again | Seen with a paused node |
