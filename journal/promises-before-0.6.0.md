# The check of the promises, before 0.6.0

An independent tester read the list of promises against the rewritten manual, ran the plans on new seeds, and wrote a recorder and a judge for the new paths.
No run installed a stopped, restricted or deleted package past its deadline, delivered wrong bytes, or lost a write.

## The plans

Each had five cores or more, a `max-age` of 15 s and its nodes' data in memory. Up to six ran at once beside other work, at a load of up to 260 on 32 cores.
An install here is any recorded request for packages.

| Plan | Commit | Seed | Faults | Installs | Flags | Planted violations caught |
|---|---|---|---|---|---|---|
| `stops` | b1b98e23 | 7401 | 26 | 6,901 | 8 | 97 of 97 |
| `paths` | b1b98e23 | 7402 | 16 | 17,377 | 1 | 101 of 101 |
| `rebuilt` | b1b98e23 | 7403 | 6 | 8,377 | 4 | 99 of 99 |
| `tour` | b1b98e23 | 7404 | 23 | 7,797 | 0 | 77 of 77 |
| `large` | b1b98e23 | 7405 | 6 | 4,894 | 2 | 84 of 84 |
| `refill` | b1b98e23 | 7406 | 3 | 2,298 | 0 | 76 of 76 |
| `stores`, cut short | 8ca9d7e0 | 7407 | 2 | 4,824 | 0 | 66 of 78 |
| `outages`, cut short | 8ca9d7e0 | 7408 | 7 | 3,949 | 1 | 71 of 80 |
| `storm`, cut short | 8ca9d7e0 | 7409 | 14 | 4,127 | 0 | 68 of 76 |
| `frozen` | 8ca9d7e0 | 7410 | 3 | 2,517 | 0 | 76 of 76 |
| `stores` | 10b47e77 | 7411 | 10 | 9,355 | 0 | 78 of 78 |
| `outages` | 10b47e77 | 7412 | 14 | 4,767 | 1 | 80 of 80 |
| `storm`, which did not start: a signer's port was taken | 10b47e77 | 7413 | 0 | 0 | | |
| `stops`, only intake's faults, to study a flag | 10b47e77 | 7414 | 11 | 2,336 | 3 | 95 of 97 |
| `storm` | 10b47e77 | 7415 | 20 | 5,566 | 0 | 76 of 76 |

Three were stopped after eight minutes to free the machine, before anyone had judged them, and ran whole on new seeds. Their flags leave out what they had not yet reached.
A run with a flag counts as failed, and the check was not changed.

### The flags

| Run | Flag | Cause |
|---|---|---|
| 7401 | CMD-6 three times, and P5 for one of them: `keel fetch` was still waiting after 120 s, and was killed | Each wanted an upstream's file that was not yet admitted, while intake was killed, paused or cut off five times in a row. Dozens of others took 45 to 113 s and succeeded. Each sign of progress from intake starts `--timeout` anew. In 7414 such fetches waited up to 117 s, and ended with exit 6 about 30 s after intake went away for 35 s. **Why some are not admitted in intake's short returns is not traced** |
| 7414 | P5: a request to an agent got no answer | The same wait. The recorder gave up after its own 90 s |
| 7401 | IN-8 three times: a feed's withdrawal was followed late | The recorder. It notes a withdrawal before it changes the feed, and waited 9 to 12 s for its record's lock in between |
| 7403 | P5 twice: a gateway gave 412 although its mirror had a fresh beat | The recorder. The answers came during the power cut. It dated them 14 and 24 s late, after waiting for that lock |
| 7403 | CMD-1: `keel revoke` of an image's tag exited 4 | It began with the power cut, and no mirror could say within its timeout what the tag meant. [The specification](../spec/images.md#stops) requires that, and the judge has no rule for it. Sent again, it was saved |
| 7408 | P5: exit 6, and not 4, from a mirror that was catching up | All nodes were killed as the fetch began. Its only mirror served again after 35 s, and it gave up after 37 s, with a new beat and no proof yet. That is what exit 6 means |
| 7412 | P2: a revocation returned version 146 when 149 was saved | The judge. The write was sent again after its fate was unknown, and changed nothing. The log shows that the first attempt was saved in 146, and [a write's version](../spec/commands.md#json) is the first that holds it. The rule needs to allow that |

### Situations that were not reached

| Run | Never met | Cause |
|---|---|---|
| 7401 | A held file that installs from a lagging mirror before the deadline | Not traced. [Last time](promises-after-scale-and-reach.md#the-flags), a late machine caused it |
| 7402, 7403 | A tag that a lagging mirror gives as before a saved move | The plan, as last time: it cuts that mirror off from the signers too |
| 7405 | A backup with pending entries, and a restore of one without mirrors | Each backup took 17 to 22 s, and holds a version just after the last that was seen pending |

The partial run 7414 left out the faults for two situations. No plan ran with a `max-age` of 90 s.

## Deleting, rights, the policy and `keel install`

`python -m tests.faults.changes FOLDER SEED` runs three replicas, their signers and three mirrors. Six writers delete, undo, publish again, prune, revoke, restrict, allow, disallow, lift, withdraw a token,
apply a policy, and waive it. Seven readers with four tokens run `keel fetch`, and `keel install` of a `package-lock.json`, on fresh machines and over earlier trees.
A replica and a mirror are killed, paused or wiped together, nine times, and once all replicas are paused past the deadline. At the end every package is fetched through emptied mirrors.

The judge works out which states each package may have had for each request. A change counts after `max-age`, or as soon as the answer's version has it. A success needs an allowed state and the right bytes.
A refusal must name a cause that may hold, and leave the tree as it was. Thirteen violations are then planted in the record, and each run flagged them all. Each also met all its situations.

| Commit | Seed | Writes | Installs and fetches | Flags |
|---|---|---|---|---|
| da0cb2bb | 7451 | 195 | 3,012 | 14, of which 13 were the judge's |
| b33d6a62 | 7452 | 163 | 2,366 | 0 |
| b33d6a62 | 7453 | 205 | 2,523 | 0 |
| 10b47e77 | 7454 | 164 | 1,994 | 2 |
| 10b47e77 | 7455 | 149 | 2,048 | 1 |

- **`keel delete` gives up after 10 s if no replica answers,** whatever its `--timeout`, with exit 1. It changes nothing. `keel prune` shares that code, in `incident/deleting.py`. This caused the four other flags. It has been [fixed since](bugs/delete-ignores-timeout.md).
- **The judge's mistake.** In the outage, it took a deleted package's "stale" for a wrong cause if another package of the same install was stopped. Absence cannot be shown then, and the lowest exit code wins.
- **Slow answers.** Outside the outages, five requests of the first three runs took 5 to 12 s. Three met a pause of a mirror and a replica as they ran, and two began before their fault. Fetches that I started after a mirror's pause took at most 2.3 s. The cause is not traced. The last two runs had four crowded cores, and 22 requests of 5 to 14 s, some with no fault.

A run takes four minutes, so it is no part of `make test`. It does not cover Python, images, gateways, upstreams, the policy's ages and severities, `--older-than`, partitions or restores.

## The manual

Most promises that left the guides are now in the specifications.

| Change | Promises |
|---|---|
| Gone though still true, and restored in `spec/` | Exit 4 for mirrors behind the machine (CMD-14). Revoking again reaches spared copies (STOP-15). npm 12 is not started for no script (INS-13). An installer that cannot hand itself over says so (SETUP-3) |
| In the list, not stated by 0.5.0 either, and added to `spec/` | No version is left half revoked (STOP-8). A standard TUF client can refresh (FLT-11) |
| Still not stated | No fault of another node ends a node (FLT-10). Logs hold no keys (ACC-6). Plug-ins and global commands are no longer named (RUN-12) |
| Weakened | P5 is for callers who may read the package, and needs a signed time. "One to three copies" in a site is now "a few" (SITE-1). The hook may take 5 s without an agent, and refuses an image that it cannot identify (HOOK-3). Installs use a sign-in's token if the configuration has none (MORE-15). Time without a core does not count towards `--timeout` (CMD-9) |
| Strengthened | A restored VM needs a signed time (TIME-4). No command undoes a decision that was saved after its start, without the second of slack (STOP-9). Docker and copies out of images are covered (HOOK-2). `keel setup` shells are below the gate (SETUP-2) |
| Added, and judged above | Deleting, undoing and pruning; restricted names; licences and waivers |
| Added, and judged by no recorder | Install reports, bills of materials, the policy's ages and severities, a publisher's holds, archives of unknown origin, builds beside an upstream, `keel deploy --apply`, trial restores, `keel admin finish-upgrade`, the developers' page |
