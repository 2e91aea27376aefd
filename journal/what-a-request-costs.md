# What a request under `keel run` costs

## The problem

With `--no-gate`, a cold pnpm took six times as long as from nginx, Bun four times, and `cargo fetch` with a lockfile 57 s against 1.9 s, on idle cores.
[The gate](the-gates-loop.md) is another matter. This entry is about the command's start, the proxy and the registry.

Unless it says otherwise, each figure is from a fresh machine with no agent: four pinned cores, tmpfs, TLS, and 30 ms to nginx or the mirror. The machine was shared, with a load of 20 to 40 on 32 cores,
and its OpenSSL prefers P-384, so a handshake costs the agent 3 to 5 ms. Trust counts and CPU times over seconds. The projects are those of `compare install`, `cargo`, `golang` and `maven`.
Timelines come from wrapping the agent's functions with time stamps, and shares of CPU from py-spy and cProfile.

## The rules

- A file that facts allow, by a fresh beat that is on disk, for an install that has had its answer, is decided without a wait. The checks are the same, and the last one comes just before the bytes leave.
- A plain GET for a tarball or a crate that the caller's own lockfile names with a hash is answered in front of the HTTP server, if that decision is at hand. It admits nothing and refuses nothing.
  The first request of a connection, and every other, goes to the server.
- Whoever needs a proof that a prefetch is bringing waits for that proof, and whoever needs a file waits for that file alone.
- A listing that was proved in a batch, after its install had caught up, serves that install for 20 s unless a record doubts one of its files. So it may lack a publish, or the stop of a file that is not admitted,
  from after the install began. Such a file is still refused when it is asked for.
- Intake looks at an installer's likely listings again in batches. Under `--frozen-lockfile` it does not look at a listing that has the locked hash.

## Where the time went

| Cause | How it showed | Remedy |
|---|---|---|
| Each proxied request counted as an install of its own, since a middleware was bypassed. Each call in it then waited for a signed time | Cargo: 600 requests on two connections, each with several round trips. pnpm: 154 questions | [The middleware runs](bugs/run-unknown-installer-skips-dead-index.md). With that and the first rule, Cargo took 3.3 s |
| A request made four decisions, read the file back from disk and hashed it again | Half of the agent's samples were in requests | The first and third rules |
| Routing, aiohttp and a question to the kernel about the caller, for each request | Most of what was left | The second rule |
| The lockfile was proved two or three times at once | pnpm's start waited 420 ms for its own copy | The third rule |
| uv keeps 20 idle connections and uses 50, and Bun opens 64 | 154 handshakes for 155 wheels | 20 and 16 connections, where all is fetched ahead |
| Each listing of an upstream's project waited for intake, by itself | pnpm 12 reads 608 listings even with a lockfile: 74 ms each, and 5.3 s against 1.2 | The fifth rule: 3.5 s |
| Any write to the catalog dropped every proved listing | With four writes a second, a round trip for each listing | The fourth rule: 3 lookups for 608 listings |
| pnpm 12 sends a HEAD before each listing, for which the full form was rendered | 1,111 renderings for 608 projects | Status 405, after which it sends its GET as before |
| For Gradle, each POM waited for a proof that it has no optional jar | 469 requests to the mirror, and 13.2 s for the downloads | The POM is read first, and the walk's proof of absence counts once: 61 requests and 5.9 s |
| Yarn 1 connects for each package, and parsed 140 certificates each time | 1.1 s of CPU for 70 packages | Node gets them once: 4.9 s became 3.2 |
| `pip download` and `uv lock` asked for a signed time with each request | A round trip each | They count as one install |
| The gate asked about Go's and Maven's folders after each lock and checksum | 1,640 and 1,830 questions | An answer holds while the other files are the same: 286 and 577. Go 4.9 s became 3.3, and Maven 21.5 became 14.4 |

With a catalog that intake had filled, `pip install --no-compile` of 155 pinned wheels took 53.5 s before and 11.8 s after, without the gate. By itself it takes 20.8 s. These are single runs.
The benchmarks publish their npm packages and wheels, so they have neither an upstream nor writes. The two rows on listings showed only with a catalog that intake had filled.

## What each change gains by itself

1,214 packages with `--no-gate`, cold. Each row adds one change. Seconds, as the median and range of three alternating rounds, and the agent's CPU.

| | Bun | Agent | pnpm | Agent |
|---|---|---|---|---|
| By itself, from nginx | 0.80 (0.79-0.83) | | 1.32 (1.30-1.32) | |
| `fe2154ce` | 3.40 (3.31-3.48) | 3.02 | 7.81 (7.80-8.06) | 4.35 |
| One install for all its requests | 3.11 (2.89-3.39) | 2.62 | 4.09 (3.73-5.02) | 3.26 |
| Decisions without a wait, shared proofs, files from memory | 2.42 (2.38-3.54) | 2.02 | 3.71 (3.53-3.83) | 2.83 |
| The agent as a fork, and aiohttp loaded in a thread | 2.38 (2.25-2.73) | 2.04 | 3.43 (3.31-3.71) | 2.60 |
| Answers in front of the server, and fewer connections | 2.04 (1.92-2.29) | 1.54 | 3.24 (3.17-3.47) | 2.18 |

Without the gate, the agent ends by reading the whole tree: 0.3 s of Bun's last row, and 0.9 s of pnpm's.

## On an idle machine

A separate machine with 32 cores, at `8e5cb653`, with the gate. Five comparisons ran side by side on six to eight cores each, three times with `--rounds 1`. Seconds.
Nest and Prefect were held out. The goal for a cold install is 1.25 times the installer's own time, plus 0.4 s, and all three miss it.

| | Cold, by itself | With keel | With 0.5.0 | Warm, by itself | With keel | With 0.5.0 |
|---|---|---|---|---|---|---|
| pnpm, Nest | 0.85 | 2.42 (2.38-3.06) | 10.0 | 0.29 | 0.68 | 6.6 |
| Bun, Nest | 0.50 | 1.98 (1.83-2.45) | 11.3 | 0.056 | 0.38 | 4.4 |
| uv, Prefect | 0.63 | 2.08 (2.02-2.84) | 3.2 | 0.054 | 0.27 | 2.0 |

| | nginx | With keel | With 0.3.0 |
|---|---|---|---|
| Maven | 32.3 | 11.6 (10.6-11.9) | 6.8 |
| Gradle | 17.4 | 19.1 (19.0-20.0) | 14.0 |
| `go build` | 5.7 | 3.7 (3.5-4.0) | 2.0 |
| `go mod download` | 9.3 | 3.4 (3.1-3.4) | |
| Cargo, with a lockfile | 2.1 | 6.3 (5.7-6.9) | 2.6 |
| Cargo, without | 2.0 | 32.5 (32.1-32.7) | 3.8 |

The figures of 0.5.0 and 0.3.0 are from earlier runs on an idle machine, and Go then had `GOMAXPROCS=4`. Gradle with a lockfile was not measured.

The last row showed a fault. Where an index's addresses hold no checksum, the agent downloaded each crate from that index too, to compare it: 172 ms each.
It now does not if the crate is admitted and Cargo has had only the catalog's listing of it, since Cargo checks that listing's checksum. On a busy machine it then took 6.0 s (6.0-6.6) against 1.9.

## The floor

One cold Bun with the gate, in milliseconds from the start. The agent has one thread for Python, and that is busy from 80 to 1,650. The disk is memory, and the only wait for the network is the first 120 ms.

| Phase | Before | Now | Floor | The agent is |
|---|---|---|---|---|
| Until the agent's own imports begin | 190 | 84 | 15 | |
| Until it has the command | 430 | 294 | 15, for a native agent | computing: 650 modules |
| Until the installer starts | 770 | 582 | 105: three round trips | computing: the lockfile 55, aiohttp 140, proofs |
| Until the last file has come | 1,790, and the large ones 2,480 | 1,160 | 400: slow start | computing: decrypting, hashing and writing 45 MB |
| Until the last file has left | 2,480 | 1,650 | 500 | computing and sending |

"Before" is the first trace in which requests shared their install, without the gate. Decrypting, two hashes, the write, encrypting, sending, handshakes and proofs take about 380 ms, whatever surrounds them.
Under cProfile, a request takes 0.44 ms in front of the server and 1.1 ms through it. Of each, 0.1 ms is encrypting and sending. The goal of tens of microseconds is missed.

With imports of 350 ms, a Python agent cannot deliver the last file before about 0.9 s on a fresh machine. The goal for this Bun is 1.4 s in all.

## Tried, or considered

| Option | Result |
|---|---|
| A connection goes to the server for good at its first other request | Built first. One early miss on each connection sent 987 of 1,214 requests the slow way. Now the server says when it has answered |
| Make the command's variables in a thread, beside the round trip | The question left 10 ms late, for want of the GIL. It is now sent first, which hides 12 to 20 ms |
| Put each version's time into the abbreviated listing | We took pnpm's second request for a GET of the full form. It was a HEAD, and nothing changed. Dropped |
| Answer that HEAD with `Last-Modified` | Not built. pnpm would skip its GET, and so pass a young version that the stored page lacks |
| Load fewer modules | No single import is worth over 6 ms, and all that an install never uses about 25. Not done |
| Name X25519 for the agent's TLS | [keel follows the machine](overload-that-feeds-itself.md). Yarn pays most: it connects for each package, and the handshakes are a quarter of the agent's time |
| Put Cargo's index and crates into its cache | Not built. It would save about 1 s, but the folders' names are a private hash, and the index has a private format |
| `KEEL_LAY_FIRST` | pnpm took 2.1 s with it, against 5.3 s without and 1.6 by itself, under a load of 87. It stays, and [stays off](laying-before-the-installer.md) |

## What stands in the way

Real projects [had other causes](what-an-installer-waits-for.md).

- **The agent's imports**, 200 ms and then 140 for aiohttp. The first files cannot leave before both.
- **One thread.** While it downloads uv's 257 MB, a new connection waits up to 300 ms for its turns of the loop. A second process or a native thread could download beside the imports, for about 0.4 s.
- **Cargo** uses two connections without HTTP/2, so its 600 requests come nearly one at a time. It then unpacks for 1.1 s, as it does from nginx. Below the gate each crate costs two questions, of 2 and 2.7 ms.
- **Without a lockfile**, a listing that no walk has foreseen takes four round trips: its proof, two for intake, and its page. `uv sync` took 7.3 s against 3.3, and pnpm 6.6 s against 2.1.
- **Poetry** took 30 s (26-34) against 20 (15-30), in four runs under a load of 80 to 160. The agent's CPU is only 3 s, but Poetry's own rises from 24 s to 37, also without the gate. The cause is not known: a profile shows only its usual downloading and unpacking.
