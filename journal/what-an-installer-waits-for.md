# What an installer waits for

## The problem

On real projects, a cold uv under `keel run` took three to four times as long as by itself, and pnpm over twice. [The last entry](what-a-request-costs.md#what-stands-in-the-way) blamed the agent's imports and its one thread.
But imports are 0.4 s, and FastMCP lost 4.7 s. So I put time stamps around each question of the gate's, each request and each step of the start, for the projects that are meant for tuning.
**Most of the loss was waiting, in chains that the composed projects never had.** They have no builds, no groups and no packages around the installer.

| Milliseconds in one cold trace each, on a busy machine | Flask, uv | FastMCP, uv | SQLMesh, pnpm |
|---|---|---|---|
| Until the installer starts | 770 | 880 | 2,130 |
| From then until it connects | 1,000 | 1,050 | 490 |
| Build requirements, one round trip after another | 190 | 850 | |
| Sealing uv's cache at the end | 540 | 880 | |
| All of it | 3,800 | 5,970 | 8,970 |
| The installer by itself | 1,210 | 2,250 | 4,240 |

## The rules

- A wheel is sealed as soon as uv has put it in place and no other has come for 0.1 s. If a build has begun by then, it must also match its `RECORD`. An edit after the seal shows at the next check, as before.
- What is fetched or proved ahead decides nothing. A wrong guess costs a download, or a request that waits.
- The gate clears a crate in keel's cache if an installer reads it, the agent has named its archive's digest as allowed under the folder's name, and nothing in the folder is newer than Cargo's mark.
  That list ends with the gate's other verdicts: on a stop, at a new command and at the beat's deadline. Any other crate is judged by the agent as before.

## Causes and remedies

| Cause | Remedy |
|---|---|
| After any build, the seal compared every file with its `RECORD`, in Python. An editable project always builds | One native call hashes a wheel's files. The seal runs while uv builds, and takes a few ms at the end |
| The gate asked about the installer's own environment, the project's `PKG-INFO` and the interpreter's packages in turn, at five or six round trips each | Two round trips each, and all three in one batch before the installer starts |
| pnpm's start waited to know whether a locked package is stopped. That judgement also read what packages bundle, by requests that queued behind the downloads: 1.3 s | It asks only for the releases' verdicts, since only those change a listing |
| `uv.lock` has every group and platform. Flask needs 41 of its 83 files, and the large ones among the rest were downloaded again by each warm install | The agent walks the lockfile by the command's groups and extras. `uv sync --dry-run` is the test's judge |
| Each level of build requirements took five round trips: a listing's proof and its manifests, then a proof, the metadata and the file | `build-system.requires` is resolved ahead, with setuptools for an sdist and `editables` for Hatchling |
| A thread that reads a folder gives up the GIL at each system call, and then waits 5 ms for an importing thread or the loop. Reading 97 packages took 260 ms, and 12 by itself | A switch interval of 0.5 ms. The first reading, the lockfile and aiohttp's import take turns, and do not overlap |
| The handshakes with the mirror began after the imports | They go on beside them, as for `keel install` |
| An installer opens 16 to 30 connections at once, and each handshake held the loop for up to 8 ms with P-384 | They run in threads, which needs a small TLS transport of our own |
| Cargo reads each crate's manifest right after unpacking it, and waited for two questions: 5 ms, 300 times | One question for all of them |
| At a company's registry, each file of Yarn 4's took two lookups | One |

## What it gives

The held-out projects, which I did not trace: `compare install --real held-out --tls --wrapped --rounds 1`, three times on an idle machine of 32 cores, with four comparisons side by side and ext4 in memory.
Seconds, as medians. "Before" is from [the earlier run](twelve-real-projects.md#after-the-work-on-default-options) of the same kind, and was not timed in turns with this one. The goal is 1.25 times the installer's time, plus 0.4 s cold and 0.2 s warm.

| | Cold, by itself | Before | Now | Goal | Warm, by itself | Before | Now | Goal |
|---|---|---|---|---|---|---|---|---|
| pydata-theme, npm | 8.97 | 10.5 | 10.4 (9.4-10.4) | 11.6 | 7.50 | 8.4 | 8.1 (7.7-8.2) | 9.6 |
| firebase-tools, npm | 11.9 | 12.7 | 12.0 (11.2-14.2) | 15.2 | 8.64 | 10.6 | 9.0 (8.7-9.6) | 11.0 |
| airflow-ui, pnpm | 2.75 | 7.23 | 7.50 (6.56-9.85) | 3.84: missed | 0.72 | 2.03 | 1.89 (1.65-2.10) | 1.11: missed |
| mcp, uv | 1.84 | 7.72 | 3.10 (3.09-3.35) | 2.71: missed | 0.79 | 1.61 | 1.36 (1.28-1.46) | 1.19: missed |
| posting, uv | 1.75 | 7.09 | 3.26 (3.11-3.46) | 2.59: missed | 0.69 | 1.46 | 1.17 (1.15-1.19) | 1.07: missed |
| openai-agents, uv | 3.13 | 9.70 | 5.42 (5.32-7.49) | 4.32: missed | 0.82 | 1.69 | 1.45 (1.38-1.47) | 1.23: missed |

The geometric mean of the shares fell from 2.12 to 1.57 cold. **Warm it rose from 1.46 to 1.57**: each took less time than before, but so did most installers by themselves. **pnpm gained nothing cold**, though it starts sooner.

Each change by itself, from traces on the shared machine with trees in tmpfs. These are the times of that step, and steps overlap, so they do not add up.

| Change | Step | Before, in ms unless it is a count | After |
|---|---|---|---|
| The early, native seal | The seal at the end, for Flask and FastMCP | 540 and 880 | 4 and 1 |
| Two round trips, and the surroundings ahead | The gate's three first questions, for Flask | 810 | 155 to 390 |
| Only verdicts for pnpm's start | Until it starts, for Airflow's login page | 1,230 | 700 |
| Walking `uv.lock` | Files fetched for Flask, cold and warm | 83 and 42 | 41 and 0 |
| Build requirements ahead | Flask's three requests for its backend | 180 | 4 to 6 |
| Early handshakes with the mirror | Until the first beat | 270 to 380 | 40 to 60, with the shorter switch interval |
| Handshakes in threads | The first of 20 connections | 160 to 200 | 90 to 100 |
| One answer for all crates | The agent's time for questions, for 300 crates | 1,160 | 17 |
| One lookup for Yarn 4 | Lookups for 1,213 files | 2,401 | 1,213 |

Whole runs of Flask with the last changes added in turn, as the median and range of five rounds under a load of 45: 3.32 s (3.22-4.56) for 2787d8f7, 2.42 (2.13-3.03) with the table's first five,
2.42 (2.20-3.50) with handshakes in threads, 2.24 (1.87-3.01) with the switch interval, and 2.33 (1.90-3.37) with the early handshakes. In a second series those last four took 2.89, 2.80, 2.71 and 2.39.
A third series took one change out at a time, in five rounds under a load of 120:

| Flask, cold | Seconds | The agent's CPU |
|---|---|---|
| By itself | 0.73 (0.68-0.77) | |
| 2787d8f7 | 3.21 (3.02-4.34) | 2.17 |
| With all | 2.35 (2.31-2.47) | 1.79 |
| Without the walk of `uv.lock` | 2.76 (1.99-4.06) | 1.70 |
| Without the build requirements | 2.38 (2.05-4.75) | 1.75 |
| With the native seal only at the end | 2.32 (2.11-4.17) | 1.78 |
| Without the surroundings | 2.44 (2.38-3.51) | 1.77 |
| With Python's switch interval | 2.06 (2.02-3.27) | 1.64 |
| Without the early handshakes | 2.18 (1.86-4.07) | 1.60 |
| With handshakes on the loop | 1.97 (1.91-4.90) | 1.59 |

**So the last three have not shown that they shorten a whole install**, and may lengthen it. They stay for now, since the figures above were taken with them.
[A later series](each-installer-beside-its-floor.md#tried-with-no-gain) showed no gain either, and the threaded handshakes are deleted.

Others, in three alternating rounds under that load:

| Seconds | By itself | 2787d8f7 | Now |
|---|---|---|---|
| `cargo fetch` with a lockfile | 1.80 | 4.96 (4.55-5.38) | 3.42 (3.06-3.73) |
| Bun, cold, 1,214 packages | 0.79 | 2.39 (2.28-2.43) | 2.53 (2.28-2.97) |
| Bun, warm | 0.12 | 0.60 (0.59-0.63) | 0.67 (0.65-0.98) |
| pnpm, cold, SQLMesh | 3.69 | 8.09 (8.02-10.9) | 8.85 (7.80-15.5) |

Bun and pnpm have gained nothing. Warm Bun may have lost 0.07 s, and the cause is not known.

## What stands in the way

The floor of a fresh machine is the installer's own time plus 0.45 s: 0.35 for Python and the agent's imports, and 0.1 for its plan and a beat. That alone uses up the goal's 0.4 s.
The other floors are estimates from the traces. The times are of single runs on the shared machine, unless they are in the tables above.

| Seconds | By itself | Now | Floor of this design | What is left |
|---|---|---|---|---|
| uv, cold (mcp) | 1.84 | 3.10 | 2.3 | In Flask's trace: 0.25 for verdicts whose second round trip queues behind the downloads, 0.1 for handshakes, and 0.04 for each new archive or vendored package. A large wheel leaves only once it is whole |
| uv, warm (mcp) | 0.79 | 1.36 | 1.0 | 0.04 for the beat, 0.07 to check the cache, 0.04 to prove that the built wheel is not stopped, and 0.03 to 0.07 at the end |
| pnpm, cold (SQLMesh) | 3.7 | 8.9 | 6.4 | CPU: 13 s by itself, and 24 with the agent, on four cores |
| pnpm, warm (Airflow's login page) | 0.52 | 1.04 | 0.75 | It takes 0.62 by itself if it copies, and 0.92 without the gate. Two passes over the tree take 0.13 |
| Bun, cold and warm (1,214 packages) | 0.79 and 0.12 | 2.5 and 0.67 | 1.4 and 0.3 | The agent computes for 2.1 s. The seal takes 0.16, and its check 0.11 |
| Yarn 4, cold | 27 | 20 to 38 | Not known | It makes a new connection for each file if it has a proxy. With P-384 that costs the agent 3.7 s of CPU, and Yarn's own rose from 18 s to 33 |
| Poetry, cold (52 wheels) | 9.5 | 11.7 | 10.0 | Within its goal of 12.3 in that one run |
| Cargo, with a lockfile | 1.8 | 3.4 | 2.5 | It reads 300 listings over two connections in 0.9 s, and then downloads and unpacks in turns |
| Gradle | 18.4 | 21.6 | Not known | 2.5 to judge its own 308 jars on a fresh machine, and 1.8 for 1,050 single questions about downloads |
| `keel run -- true` | | Not timed again | 0.06, and 0.4 when fresh | 0.017 for Python, 0.03 for the round trip, and the forks. The goals of 0.05 and 0.3 need a native launcher and agent |

**pnpm is limited by copying.** It may not link, since an edit would reach the store. Copying is slowest on ext4, where it went on for 3.2 s after the last request, in a trace under heavy load.

## Tried, or considered

| Option | Result |
|---|---|
| A native server for ready files | Not built. Requests and handshakes are about 1.3 s of the 24 s of CPU of a cold SQLMesh, so it could gain 0.3 s of 8 once the cores are full. It would be a second place where files are released |
| Start the installer while the agent loads | Not built. Its first open needs a verdict, and so the agent and a beat |
| A second, sealed store from which pnpm links | Not built, and the next thing to try. It would save the copying and the gate's look at each file. But `.modules.yaml` names the store, and two stores' indexes would have to be merged |
| Answer pnpm's HEADs in front of the server; send its large files through memory; 8 connections; 16 early ones to the mirror | 4.21, 4.18, 4.01 and 3.79 s against 4.19 (3.37-4.25), in three rounds. No gain in the agent's CPU. Dropped |
| Pass over a jar's further classes in each folder | Reading Gradle's jars took 0.71 s of CPU against 1.02. Dropped, since each reader would have to keep to that |
| Leave out the judging of a crate that Cargo has just unpacked | Not built. Its archive may have come past the agent, which only the digest shows |
| Name X25519 for the agent's TLS | [keel follows the machine](overload-that-feeds-itself.md) |

## What went wrong on the way

- I expected the imports and the single thread to be most of it, and planned a native server. The first trace showed the agent idle for a quarter of a cold uv.
- Proving the surroundings ahead gained nothing at first. Its thread ran beside two others, and ended after the gate had asked.
- I proved the lockfile three times at once for pnpm: for the gate, for its start, and with the files. The first now shares the third's proofs.
- Timings on the shared machine could not tell 0.2 s from nothing, even with eight alternating rounds. Traces and CPU times could.
