# The check of the promises, after scale and reach

An independent tester ran the plans three at a time, on four cores each, with a `max-age` of 15 s and the nodes' data in memory. Other work kept the load at 50 to 210 on 32 cores.
All ten plans made 62,002 installs, and no promise was broken. Six passed, and four count as failed because they missed a situation.

| Plan | Commit | Seed | Faults | Installs | Flags | Planted violations caught |
|---|---|---|---|---|---|---|
| `stores` | 49507864 | 7310 | 10 | 5,391 | 0 | 78 of 78 |
| `large` | 49507864 | 7311 | 6 | 4,160 | 1 | 84 of 84 |
| `stops` | 49507864 | 7312 | 26 | 5,803 | 1 | 97 of 97 |
| `rebuilt` | 49507864 | 7313 | 6 | 11,787 | 1 | 99 of 99 |
| `refill` | 49507864 | 7314 | 3 | 1,574 | 0 | 76 of 76 |
| `storm` | 49507864 | 7315 | 20 | 3,340 | 0 | 76 of 76 |
| `paths` | 3c7db2ad | 7317 | 16 | 18,010 | 2 | 101 of 101 |
| `outages` | 3c7db2ad | 7318 | 14 | 4,356 | 0 | 80 of 80 |
| `tour` | 3c7db2ad | 7319 | 23 | 6,004 | 0 | 77 of 77 |
| `frozen` | bf6b80ab | 7321 | 3 | 1,577 | 0 | 76 of 76 |

Only `frozen` ran on the two fixes below, and no plan with a `max-age` of 90 s.

## The flags

Each says that a run never met one situation that its plan is for. Those runs count as failed, and none was repeated.

| Plan | Never met | Cause |
|---|---|---|
| `large` | A restore, without mirrors, of a backup with pending entries | Timing. The backup holds the version after the last one that the recorder saw pending, so it is not known to have any. The backup that was restored beside the mirrors did have them |
| `stops` | A held file that installs from a lagging mirror before the deadline | A late machine. Placing the holds took 12 s after that mirror was cut off, and a beat lasts 14.2 s. The first request then began, and it and those after it ended with exit 4 |
| `rebuilt`, `paths` | A tag that a lagging mirror gives as before a saved move | The plan. It cuts the gateway's only mirror off from the signers too. Each request needs the time, so all wait and get 412, although the beat is fresh at first |
| `paths` | An agent that has read over 20 MiB for its peers | **Not traced.** None had at either look, and two agents were killed in between, which loses their counts. In `rebuilt` one had read 58 MiB. So sharing in a site is not shown at 3c7db2ad |

I first took the tags' flag for a stall of the gateway. With replicas and signers paused, a gateway at 2787d8f7 waits and refuses in the same way. A copy of the plan that leaves the signers in reach, with that fault alone (seed 7320, 434822a8),
met the situation three times in 3,550 installs and broke no promise. The check itself has not been changed.

**In `stops`, npm took 22 s at the median and up to 113 s,** where it took 1.6 and 5 s in `stores`. No rule flags that. In a run of six of its faults (seed 7316), a slow npm was waiting for the gate in 43 of 55 looks.
I guessed that the many holds cause it, but 4 changes a second took an install only from 1.0 to 1.2 s. The slow installs mostly fell while the recorder had moved that machine's clock. It does so with a preloaded library,
which the gate's Python obeys and its C does not. With a clock 16 h behind, the C then takes its verdicts for expired, and an install took 2.7 to 4.8 s instead of about 1.2, also at 2787d8f7.
That and the crowded cores are the likely cause. It does not explain the slow ones of seed 7316, whose clock was ahead, and it was not tried on an idle machine.

In `large`, `keel restore` said that the backup's cluster shares no node with this one. That is the recorder's doing, which gives each node other addresses for its peers.

## Findings as a user

| Finding at 49507864 | At 2787d8f7 | Now |
|---|---|---|
| **Stopped code ran, with exit 0.** A wheel's files that a command had unpacked without an installer were not judged until the next command, whether the stop came before or after | The same | [Fixed](bugs/run-unzipped-wheel-is-not-judged.md). At bf6b80ab all 11 cases exit 3, and pip and uv still upgrade from a revoked release |
| **Stopped code ran, with exit 0.** Cargo linked and ran a crate that it had compiled, 18 s after its revocation, since a build script had kept it waiting | The same | [Fixed](bugs/cargo-links-crate-stopped-mid-build.md), but for [some builds](open/cargo-some-builds-miss-a-late-stop.md). Tried again at 434822a8, where five builds that do not take the stopped crate still pass |
| A `.crate` in keel's cache that is cut short, or overwritten with a revoked one, is not fetched again. Valid builds fail until the cache is deleted | Not tried | Open |

## What held

These ran at 49507864, as root and as an ordinary user unless one is named.

- **Trees.** `keel install` and `keel run`, cold and warm, gave the installer's own tree for 230 real packages under npm, pnpm 12 and Bun. So they did for 28 under uv, with an sdist, an editable project and a wheel with files of 33 to 66 MiB.
  `RECORD`, `INSTALLER` and bytecode were left out. keel adds its `keel_build` mark. pnpm's notes differ, and under `keel install` 18 more paths, of which those that I looked at are shims. The installers also laid their trees through the agent's TLS, as a user.
- **Bills of materials and reports.** In three bills, each hash was a published file's and each dependency was listed. `keel who --installed` named all five folders that had had one package.
- **Overwriting.** A running Node wrote a revoked release over a package in ten ways, in trees of npm and pnpm (eight there as root), and read it at once. Each such run exited 3, and none ran it.
- **A stop in the middle.** After npm, pnpm, Bun or uv had been started by its path, the package no longer ran, and was taken out with exit 3. A stop during a script of `keel install` gave exit 3, as a user.
  Cargo refused a crate that had been stopped before a build, also offline or vendored, and undid edits of its cached sources.
- **An outage after an install by path** took nothing out, for those four and pip.
- **uv's linked cache,** as a user. Three kinds of edit, during an install and after it, reached no other project.
- **Kills and full disks.** After each of 15 attempts to kill an install and its agent, as a user, the next install gave the right tree. So it did after 12 installs as root with 40 KiB to 371 MiB free, of which 10 failed with a message that names the cause.
- **A path of 6,000 bytes.** Files could be written, read, found and removed there. A rename is denied, as the manual says.

Not tried: Yarn, Poetry, Go, Maven and Gradle outside the plans, the policy, `--isolate`, `--no-gate`, a cluster with TLS, NFS and ARM64.
