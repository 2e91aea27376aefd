# Settling the manual's caveats

Between 0.4.0 and 666948e4, many holes became caveats of the manual and never reached the README's known issues. An independent reader listed every caveat and every weakened promise, and gave them the ids below.
We compared each with today's code and with P1 to P5.

- **Fixed** and **Open** are bugs. An open one has an expected failure and a line in the README.
- **No fix possible** has those too, and its reasons in `open/`.
- **No promise broken** stays in the manual. "By reading" means that nothing was run for it.

An independent reviewer read all 90 rows, ran four, and disputed 18 outcomes, mostly "No promise broken" for a refusal that P5 does not allow. The table has the reviewer's outcomes, but for half of LESS-12.
The reviewer also found ten open rows with no real attempt or too narrow a line. Several still have no attempt, and say so.

## Caveats

| Id | What it says | Outcome | Why |
|---|---|---|---|
| LESS-1 | Git dependencies, source trees and vendored code are not judged; an unknown program can ignore the proxy | Open | A checkout has no digest in any catalog, and `--isolate` cuts off a program that goes around the agent. But an unlisted wheel installs from a path: `run-unlisted-local-archive-installs`. Refusing it would refuse every wheel that an earlier command built, as [an attempt](bugs/run-unlisted-local-archive-installs.md) showed. |
| LESS-2 | "Seen" lasts as long as KEEL_HOME; a new root can drop a higher version | No promise broken | By reading. An erased home is a new client, which expiry protects. The dropped version is one signed by keys that the new root retires, and every true beat under that root is later than all before it. |
| LESS-3 | A stopped Go version's `go.mod`, and Maven files without code, stay in use | No promise broken | A stop by version does not revoke these files' digests, which valid releases share or need (P5). Naming the `sha256:` does. By reading. |
| LESS-4 | A lone replica's old disk, a rolled-back machine or a wrong `keel vouch` can go unnoticed | No fix possible | One replica of three that is rolled back with its memory can lose a saved write: `authority-replica-restored-with-memory-forgets` (run in the simulator only). A lone replica's disk is a majority and a vouch is the operator's word, so those break no promise; an old disk alone is now noticed, and a missing marker is logged. |
| LESS-5 | A VM restored with its memory can be misled by a lying mirror | No fix possible | Breaks P3; run on real processes: `time-restored-vm-believes-lying-mirror`. It sees just what a sound machine sees at an honest mirror that has just lost replicas and signers, where P5 wants the install. A signed time for each install would close it at that price, and was not built. |
| LESS-6 | Without fresh metadata, installed code runs unless known as stopped | Open | Known installers are refused, and known stops are kept (`run-gate-forgets-stops`). By reading, an unknown installer below a running command can take from its own cache what is revoked during the outage; the line of `run-setup-shell-unknown-installer-uses-cache` has that. |
| LESS-7 | A mirror has "seen" once it passes on the beat; erasure may wait | No promise broken | By reading. The tombstone is durable before the beat is passed on, and is checked at serving and ingest. P4 does not promise when the bytes leave the disk. |
| LESS-8 | A cut-off mirror that lacks the bytes gives exit 6 | No fix possible | Breaks P5 as worded; run: `mirror-cut-off-lacks-bytes`. Bytes that no node in reach has cannot be served. |
| LESS-10 | A rebooted mirror serves nothing until it has the current index | No promise broken | By reading. It cannot show that its disk has every revocation that it has seen (P4), and the rules have it catch up before it answers. Clients go to other mirrors, or refuse as stale. |
| LESS-11 | A fresh machine needs a signed time, and room | No promise broken | By reading. Without a signed time it cannot know a beat to be fresh, so P3 has it refuse. Without room it cannot keep what P1 needs, and fails with a local error. |
| LESS-12 | An archive at a plain address, and `--ignore-scripts` over a rewritten build, are refused; a suspended command fails others | Open | `run-documented-refusals`, which is a choice while the same archive installs from a path (LESS-1). P1 demands the refusal of a rewritten build, whose bytes are not the listed ones. The part about a suspended command is fixed. |
| LESS-13 | Clients wait beyond their timeout while a feed's first records arrive | No promise broken | Only a file that is not yet admitted waits, and only while records arrive or are saved. It costs time and refuses nothing; admitted files go on installing. By reading. |
| LESS-14 | What the check judges only by name can pass with revoked bytes | Open | The default registry's case is fixed (`check-skips-unlisted-of-default-registry`), and so is a download marked as bundled (`check-passes-unlisted-bundled-package`). An entry of another registry without a hash locks no bytes, and is named as skipped. Reproduced and newly listed: `check-passes-linked-namesake-wheel`; exit 3 is shown to be impossible there, and [an attempt](bugs/check-passes-linked-namesake-wheel.md) at exit 1 refused valid work. |
| LESS-15 | Copies of a stopped file can escape | Open | For an original that upstream deleted before anyone hashed it: `stop-unhashed-original-spares-copy`, with its expected failure. A private name's public namesake is hashed now (`stop-sparing-frees-malware-bytes`), unless only a feed with a login names it. Still so, and not tried: a copy whose metadata does not name its original waits for the hashing (hours for a whole feed; the catalog has no digest to revoke until then), and tarballs imported before 0.4.0 are not read again for what they repack (other bytes). Files without code are spared on purpose, since valid packages share them. The README's line now has those too. |
| LESS-16 | A signer takes a withdrawn token for a while; an expired certificate passes by a slow wall clock | No promise broken | Mostly fixed earlier (`client-slow-clock-takes-expired-certificate`). By reading: only a machine with no signed time yet goes by its wall clock, as any TLS client does, and P1 to P4 do not rest on TLS. A signer gives such a token only its status and the time. |
| LESS-17 | A default index never seen with a project gives the public namesake | Fixed | `intake-default-index-404-at-first-use`: only `KEEL_PLACEHOLDERS` makes a placeholder, and the caveat is gone. The like case of a named upstream is `intake-ping-only-upstream-passes-names-on`, fixed too. |
| LESS-18 | A refusal may come after changes; an install without a stopped optional package exits 0 | No promise broken | The stopped package is refused or taken out, and does not run. The brief promises no all-or-nothing install. By reading. |
| LESS-19 | A machine without its network is refused even cached files | No promise broken | P5 is about a reachable mirror. Without an answer a machine cannot tell that it was not suspended, so this is P3's refusal. |
| LESS-20 | The promises need keel and Linux; a gateway cannot stop its callers' caches | No promise broken | The brief's client is one that verifies snapshots. A machine without keel is none. |
| LESS-21 | apt, conda and their like are only kept from stopped archives | No promise broken | The catalog has no such ecosystems, so they are no clients of keel. Conda's unpacked cache is judged too now (`run-conda-cache-installs-revoked`). By reading. |
| LESS-22 | The gate misses copied or hostile code, sudo, containers, earlier servers and hidden processes | Open | Hidden installers and interpreters are denied (`run-gate-misses-hidden-processes`, `run-unreadable-installer-goes-unjudged`). The rest stays in the manual: it is no install, or is not started below keel. That fix caused `run-worker-that-drops-root-is-denied`. |
| LESS-23 | Under `--no-gate` a stopped package that is already there can run | No promise broken | It is not the default, it warns, and `require-gate` forbids it. Installs there are still judged (`run-no-gate-misses-other-folders`). By reading. |
| LESS-24 | No gate in gVisor or before Linux 5.9; no setuid, `io_uring` or listeners below it | Open | `run-needs-a-gate`. Going on without the gate by default would break P3 there. No attempt in code yet. |
| LESS-25 | A paused call can fail with EINTR | Open | `run-signal-interrupts-paused-call`. Receiving sooner was tried and gained nothing, and pausing less reopens a leak. |
| LESS-26 | A stop reaches a running command in 6 s, or half of `max-age` more; own builds and large tarballs count by digest | Partly fixed | A large tarball that is named like a package is read (`run-large-tarball-counts-by-digest-only`). The delays stay: at most 51 s, within P3's 90. By reading. What is left breaks no promise: none of it installs a revoked digest by default. |
| LESS-27 | A `keel setup` shell is not below the gate | Open | `run-setup-shell-static-parent-installs-revoked` and `run-setup-shell-unknown-installer-uses-cache`, each with its attempt in journal/open. By reading, a renamed uv that cannot be read belongs to the latter. |
| LESS-28 | In that shell some installers fail, and the library disturbs programs | Open | `run-setup-shell-refuses-pip-as-library` is narrowed: `pip.main` installs. `run-setup-shell-preload-disturbs-programs` stays; its options were reasoned about, not built. Some of these have had no attempt in code. |
| LESS-29 | Poetry can take an unlisted wheel from a script's cache | Fixed | `run-own-cache-gives-unlisted-wheel`. The manual's last mention is deleted. |
| LESS-30 | An installer by its path, or an earlier Gradle daemon, keeps its own exit code | Fixed | `run-by-path-refusal-keeps-exit-code`. The daemon's build exits 3 too, and the manual now says so. |
| LESS-31 | An npm by its path cannot upload; a Maven by its path with its own proxy is refused | Open | The gate cannot change a started program's settings, and letting it go on leaked (`run-npm-by-path-cannot-publish`, and the newly listed `run-installer-past-proxy-is-refused`, whose test uses uv). |
| LESS-32 | `python -m venv` is refused if its pip is stopped, or without fresh metadata | Open | `run-stopped-local-file-fails-install`: the stopped file must be refused, but the install could have taken an allowed one. No attempt in code yet. |
| LESS-33 | A range can choose a stopped version in a `file:` repository; Maven before 3.9 needs `-U` | Open | `run-stopped-local-file-fails-install`: the stopped file must be refused, but the install could have taken an allowed one. No attempt in code yet. |
| LESS-34 | An offline Cargo lacks what was fetched without keel; an edited crate is refused | Open | `run-offline-cargo-misses-users-cache`: using that cache was tried, and leaked. An edited crate is not the listed bytes (P1). |
| LESS-35 | Other commands exit 4 in an outage; `pip --prefix` exits 3 beside a stopped `.pth` | Open | The second is fixed (`run-stopped-release-refuses-install-elsewhere`). `run-outage-refuses-other-commands` stays: it is a refusal for freshness, and lifting it would let unknown installers start. Some of these have had no attempt in code. |
| LESS-36 | While an index that is no upstream is down, only hash-locked files install through it | Open | `run-dead-extra-index-refuses-install`. Passing over such an index was tried, and gave a stranger's namesake (`run-page-of-links-gives-public-namesake`). |
| LESS-37 | A named upstream's project can move to the default one, which may hear of its name | Open | It moves only once `upstream-names` leaves it out (`intake-stranger-adopts-open-index-name`). For the comparison the default upstream hears only of names that it lists or that an installer asked it for. A feed without a login can still make intake ask: `intake-open-feed-sends-private-name-upstream`, open. |
| LESS-38 | Removals are noticed more slowly while a feed of changes fails | No promise broken | The brief's 90 s run from a saved revocation, and an upstream's removal is none. Advisories are read on their own schedule, the removal is still held in turn, and `refresh` restores the old pace. By reading. |
| LESS-39 | A falsely stated SHA-256 of a revoked file bars those bytes for good | Open | `stop-false-digest-refuses-later-bytes`; journal/open has the attempt. Another fix is left to try. |
| LESS-40 | A decision saved in a command's first second may be undone; with no answer in that second the command gives way | No promise broken | The two commands overlap, so either order is a valid one, and only holds can be ended, never a revocation. Giving way exits 4 and names `--seen`. By reading. |
| LESS-41 | A team's revocation whose digest is learnt late holds names outside its prefixes | No promise broken | Those names have the very bytes that were revoked, which P3 wants refused. A hold erases nothing, raises an alert, and a person can end it. By reading. |
| LESS-42 | In a restore, a revocation at a survivor's log's end is only a hold, other writes there are lost, and a vouched restore wins over an unreachable majority | No promise broken | The brief promises that saved writes survive a minority's crash; a restore follows the loss of a majority's disks, and vouching is the operator's word. The target and its copies stay refused (`authority-log-end-revocation-spares-copy`, fixed earlier), `keel status` warns, and each lost write is listed. By reading. |
| LESS-43 | In a merge, a hold that only one history has outlasts the other's release of the project | No promise broken | A release ends only holds that it has seen, so the file is held and not valid; nothing is lost or leaks, and one more release ends it. Two cases where a release had seen the hold were bugs, fixed now: `authority-restore-holds-released-platform`, `authority-merge-undoes-platforms-release`. |
| LESS-44 | A trial at the original's addresses erases in its stores | Fixed | `store-trial-restore-same-addresses-erases-original`, fixed earlier: no restored cluster erases there before `take-over-stores`, and the caveat is gone. By reading. |
| LESS-45 | The hook starts unlisted images, starts others in an outage unless their stop is on disk, and ends no container | No promise broken | The install is the pull, which needs a fresh verdict. The hook is a second defence for what is installed already. A stop that the agent has heard of is kept (`image-outage-starts-forgotten-stop`). |
| LESS-46 | Docker, BuildKit, gVisor and Kata are not covered, and Podman reaches other registries | Open | `image-local-copy-starts`. Docker is now covered (`image-docker-falls-back-upstream`). A stopped image that Podman pulls from elsewhere does not start. |
| LESS-47 | Local builds, loaded archives, old containers and unknown images can start | Open | The first three are fixed (`image-podman-build-runs-revoked-base`, `image-saved-and-loaded-starts`, `image-old-container-passes-for-fix`). The last is `image-local-copy-starts`. |
| LESS-48 | The platforms of an index that is revoked unread can be pulled | Open | `image-unread-index-spares-platforms`. Nested indexes are fixed (`image-nested-index-spares-platforms`). |
| LESS-49 | A revoked image's layers get no tombstone | Open | Layers are shared with valid images, and are not the revoked bytes unless they are named. But the same image could come again under another manifest: fixed for images and charts, and the rest is `image-some-copies-outlive-a-stop`. A hold that spares a copy has had no attempt. |
| LESS-50 | A namesake stays pullable by digest, and `app` does not cover `docker.io/library/app` | Fixed | `image-short-name-gives-namesake`. Whoever pulls by digest gets exactly the bytes that they named. |
| LESS-51 | A push fails if a layer's last image is revoked meanwhile | Fixed | `image-revocation-fails-push-under-way`. The two departures from OCI's API refuse nothing. |
| LESS-52 | A revoked file can stay in the shared cache; its budget can be exceeded; `keel who` lists only the downloader | No promise broken | By reading. It is off by default and supplies bytes, never a verdict, so such a file does not install. `keel who` is not in the brief, and the manual says what it covers. |
| LESS-53 | A withdrawn token reads from site peers for max-age; a peer without an agent looks every 2 s | No promise broken | By reading. Off by default. The ticket is for one file that the token was allowed, and the reader still needs its own fresh verdict to install. |
| LESS-54 | Up to three copies cross a site's uplink | No promise broken | A measured cost of an option that is off by default. |
| LESS-55 | A gateway needs a mirror, and answers 503 if none records the download; `keel who` may name a caller that got nothing | No promise broken | `gateway-refuses-for-its-report`: the report is now repeated for the client's whole 30 s timeout. The sentence that remains breaks no promise: P5 is about a reachable mirror, and one that serves takes a report in memory, whatever its disk does (by reading). Naming a caller too many is the safe side. |
| LESS-56 | A joined mirror's access log goes with it; a stolen join token is a stolen mirror; a job's identity reads until it expires | No promise broken | Joining and sign-in are off by default, and the brief promises nothing of access logs. `keel who` names the mirrors that it lacks, and none of the three lets a revoked file install. By reading. |
| LESS-57 | Under pnpm, `--ignore-scripts` discards a build that keel did not see made | No promise broken | By reading: P1 demands it, since such a folder cannot be told from a revoked archive's files (`install-restored-build-is-larger-archive`). The install succeeds, only the package's own folder is replaced, and a line says how to rebuild it. |
| LESS-58 | An install left to Bun, Yarn or pnpm exits 3 while an unused stopped package stays in the virtual store | Open | `install-unused-stopped-package-fails-it`. Exit 0 there was the bug `install-pnpm-keeps-unlinked-package`, and taking the package out, as for pnpm, has not been tried. |
| LESS-59 | A sound project fails the check for a format, setting or hash that keel does not know | No promise broken | The check installs nothing, so P5 does not apply, and it loses and leaks nothing. Exit 1 says what was not read; exit 0 there was `report-check-passes-pnpm-12-layouts`. |
| LESS-60 | Old clients are turned away; a clock that is a year off needs nodes of this release | No promise broken | By reading. `oldest-client` is the operator's choice, and the changelog has clients upgraded before the format rises. A client that cannot get the time refuses as stale, as P3 wants. |
| LESS-61 | The rollout has not run on real Kubernetes, GitHub or GitLab | No promise broken | It says what was tested, and excuses no behaviour. It is still true. |
| LESS-62 | The run on 1,000 machines was of an early release, and flagged a replica | No promise broken | By reading journal/runs-scale.md. That one replica was still fetching 81 files half a minute after a partition, and said so; every other node passed, so nothing was lost. 6.5 s is within 90 s. Not run again. |
| LESS-63 | Installs end after 85 s without the authority, or when the root expires | No promise broken | These are the refusals for freshness that P3 requires. |
| LESS-64 | Installed code runs outside the gate; an installer pointed at the agent by hand uses its own cache | No promise broken | The first is no install. The second sends keel no request, so nothing of keel's takes part; `keel run` is the client that covers caches. |
| LESS-65 | Seven known issues | Open | Three have left the README. `run-left-out-package-refuses-yarn-1`, `run-bundle-overrides-ca-without-hook`, `run-pythonpath-hides-projects-default` and `run-closed-port-looks-reset` stay, with reasons in journal/open. Some of these have had no attempt in code. |

## Promises of 0.4.0 that were weakened

| Id | What it says | Outcome | Why |
|---|---|---|---|
| ACC-3 | A withdrawn token still reads from site peers | No promise broken | As LESS-53. By reading, the promise of 0.4.0 holds unless KEEL_SITE is set. |
| FLT-2 | The 85 s of grace need a mirror that answers | No promise broken | As LESS-19. It stays weaker than in 0.4.0, whose behaviour broke P3 on suspended machines. |
| IN-6 | A project can move to the default upstream by itself | Fixed | As LESS-37 (`intake-stranger-adopts-open-index-name`); also `intake-down-gives-uncompared-vendors-build`. |
| IN-7 | With a feed of changes, projects are not looked at every 30 s | No promise broken | As LESS-38. While the feed works, a project that it names is looked at at once. |
| INC-2 | `keel who` omits readers of a shared cache | No promise broken | As LESS-52. By reading, the promise of 0.4.0 holds unless KEEL_SHARED_CACHE is set. With it, `complete` speaks only of the mirrors' logs, and can be true although other containers have the file. |
| INS-9 | "Deletes nothing that the installer would keep" now holds only outside of the packages | No promise broken | The same case as LESS-57: what goes is a build inside a package's folder, which `pnpm rebuild` makes again, and keeping it broke P1. |
| MORE-10 | An npm by its path cannot publish through the agent | Open | `run-npm-by-path-cannot-publish`. Letting it go on sent a private package to the public registry. |
| MORE-15 | "Installs never wait for the sign-in provider" is gone | No promise broken | By reading: it still holds for every install that 0.4.0 had, which uses a static token. Only a job that chooses to read without a secret needs its identity from its CI service first; until then it is no caller who may read, and mirrors verify that identity while the provider is down. |
| MORE-9 | Below the gate a valid command can fail | Open | `run-signal-interrupts-paused-call`, `run-outage-refuses-other-commands` and `run-worker-that-drops-root-is-denied`. |
| No id (cargo) | An offline Cargo no longer asks the agent | No promise broken | `--offline` tells Cargo to ask nobody, as without keel. What it lacks from the user's cache is LESS-34. |
| No id (installers) | `--upgrade-deps` no longer gets an allowed pip | Open | `run-stopped-local-file-fails-install`: the stopped file must be refused, but the install could have taken an allowed one. No attempt in code yet. |
| No id (spec/installers) | uv no longer passes over a stopped file in a folder of links | Open | `run-stopped-local-file-fails-install`: the stopped file must be refused, but the install could have taken an allowed one. No attempt in code yet. |
| No id (spec/intake) | A failing index no longer gets what this machine last saw it agree on | Open | `run-dead-extra-index-refuses-install`. Passing over such an index was tried, and gave a stranger's namesake (`run-page-of-links-gives-public-namesake`). |
| REC-7 | A restore keeps no release against a hold that it has not seen, and a log's last revocation only as a hold | No promise broken | As LESS-42 and LESS-43: both err towards refusing, after a loss beyond the brief's minority. One real leak here was fixed now: `authority-merge-spares-revoked-index-platforms`. |
| REC-8 | In a repair the later change of a person's hold or a setting wins, not the stricter | No promise broken | Revocations and withdrawn tokens of both histories always stay. Only a person's later release of that very target ends a hold, as it would have in one history. By reading. |
| RUN-1 | No stopped file from any cache or copy, but only with the gate, and perhaps laid and taken out | Partly fixed | A stop again takes its package out of the caches, and every install ends by judging its project, also without the gate (`run-bun-workspace-keeps-revoked`, `run-no-gate-misses-other-folders`). For the order, see LESS-18. What is left breaks no promise: none of it installs a revoked digest by default. |
| RUN-12 | No stopped script or plug-in runs, but only below the gate | No promise broken | The gate is the default. See LESS-23. |
| RUN-2 | A build is not refused for merely naming a stopped package | Open | `run-stopped-local-file-fails-install`: the stopped file must be refused, but the install could have taken an allowed one. No attempt in code yet. |
| RUN-3 | A stop no longer erases a package from the caches; unknown installers get less | Fixed | It erases it again (`maven-revoked-program-stays-in-cache`, journal/three-defences.md). For unknown installers, see LESS-21. |
| RUN-4 | A stop kills no running install | No promise broken | P3 covers installs that start 90 s after the revocation. A running one is still refused when it meets the package, or at its end. |
| RUN-6 | An edit in one environment or cache never reaches another | Open | Cargo's refusal of an edited crate breaks nothing. But edits in keel's own caches did reach projects: fixed for uv, Bun and Yarn 1 below the gate (`run-edited-cache-reaches-projects`). The rest is `run-edited-cache-is-trusted`. `run-restored-tool-runs-added-file` is fixed. |
| RUN-8 | `keel setup` protects less, and refuses more | Open | See LESS-27 and LESS-28. |
| STO-3 | Stores keep those layers | No promise broken | As STOP-2. A late delete could remove the only copy of a layer that a fix has pushed again. |
| STOP-2 | Replicas keep a revoked image's layers for two hours | No promise broken | Nothing serves them. A layer that is itself revoked is erased at once. |
| STOP-9 | Only a decision saved over a second after a command's start is safe | No promise broken | As LESS-40. |
| UPG-1 | The rolling upgrade is from 0.4.0, and not from 0.3.0 | No promise broken | The brief promises no mixing of releases. By reading, older stored data still opens (tests/migration). |
