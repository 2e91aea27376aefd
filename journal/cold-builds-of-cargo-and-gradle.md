# Cold builds of Cargo and Gradle

## The problem

Under `keel run` on a fresh machine, `cargo fetch` with a lockfile took twice as long as from nginx, and Gradle half as long again. The target is no longer than nginx, and the goal half of its time for the download.
I put time stamps around each request, each question to the agent and each decision of the gate's, in `python -m bench compare cargo --case locked` and `compare maven --case gradle`.

## The rules

- The agent unpacks a prefetched crate into keel's cache, under a registry whose index has that checksum in Cargo's own copy. The archive is put there last, and a request for it waits meanwhile.
  A crate that Cargo has asked for, that is there already, or whose archive is unusual is left to Cargo. The gate judges the result as it does Cargo's own work.
- The gate clears a cached `.crate` that an installer opens, if it has the digest that the agent has named as allowed for that name.
- A jar's `.class` members describe no package, so the gate's judge does not list them. The jar's digest, its other members and the jars inside it count as before.

## What it gives

Seconds on a quiet machine, with eight cores for each comparison and files in memory, 30 ms from nginx or the mirror. "Before" is a78dcac0. Medians and ranges of three runs.
Cargo's runs alternated between the commits. Gradle's three ran side by side, which slows them, for one commit and then the other.

| | Warm, without keel | nginx | Before | Now | Now, as a share of nginx |
|---|---|---|---|---|---|
| `cargo fetch`, 300 crates | 0.1 | 2.0 (1.8-2.2) | 4.2 (3.9-4.9) | 3.4 (3.1-3.6) | 1.64 (1.62-1.68), from 2.22: **missed** |
| Gradle, 240 libraries | 7.7 | 16.7 (16.1-17.1) | 24.3 (24.3-25.1) | 22.3 (22.2-22.7) | 1.31 (1.31-1.33), from 1.51: **missed** |

Of Gradle's download alone the share fell from 1.99 to 1.56. One further run of each, alone on that machine, gave 2.6 against 1.7 for Cargo, and 19.5 against 16.7 for Gradle.

| Change | By itself |
|---|---|
| Unpacking ahead | 300 downloads and Cargo's own unpacking go. Alone it gained nothing on a busy machine (2.3 times nginx, against 2.0), since Cargo then opens 300 archives that each cost a question |
| Clearing archives in the gate | Those 300 questions became one. A warm build opens the same archives |
| Passing over classes | Reading the 360 jars of Gradle and Maven took 0.45 s of CPU (0.32-0.51), against 1.03 (1.01-1.2), with the same 109 pins |
| Reading a POM from the answer that is at hand | A quarter of the agent's time for Gradle's requests, under cProfile. Not timed otherwise |
| Finding a question's command without reading all its ancestors | A sixth of the agent's time for questions, likewise |

## The floors

From those two single runs, in seconds. The floors are estimates for this design, with an agent in Python that starts with the command.

| Cargo | Now | Floor | What it is |
|---|---|---|---|
| Until Cargo starts | 0.47 | 0.45 | Python and the agent's imports |
| Until its first answer | 0.43 | 0.15 | aiohttp's import, 10,000 leaves to verify, and two requests to the index for its `config.json` |
| 300 listings | 0.85 | 0.15 | The agent's one thread parses and renders 33 lines for each. Unpacking takes 0.7 s of other threads meanwhile |
| Cargo reads 300 crates | 0.84 | 0.25 | Three paused opens and two hashes for each. It takes 0.1 without keel |
| All | 2.6 | 1.0 | The target of 1.7 needs the last two. **The goal of 0.9 is below the floor**, unless an agent is running |

| Gradle | Now | Floor | What it is |
|---|---|---|---|
| Its work from a warm cache | 7.1 | 7.1 | |
| The agent's start | 0.8 | 0.45 | |
| Its own 304 jars | 2.1 | 0.5 | 0.15 to hash 150 MB and 0.3 to list them. The rest is a question for each |
| Before the first request, unexplained | About 2 | Not known | The gate and the agent are idle then. Compiling keel's init script in a fresh home is likely, and was not timed |
| 574 downloads, and copying | About 7.5 | Not known | The agent answers for 1.6 s, and 1,054 questions take 1.8 s. The rest is the JVM's and the gate's |
| All | 19.5 | | The target is 16.7, and the goal 11.9 |

## Tried, or considered

| Option | Result |
|---|---|
| Compute the name of Cargo's folder, as [0.3.0 did](cargo.md#the-cold-build) | Not built. It needs Cargo's private hash and its source replacement. Cargo's copy of the index says where a crate belongs |
| Find that folder from one crate, for the whole lockfile | Not built. Another registry's folder may list that crate too, and would then get namesakes with other bytes |
| List only the locked version of each crate | Not built. It would halve the listings' time, but a wrong guess that the lockfile is current would change what Cargo resolves |
| Hash with a smaller buffer in the gate | 0.06 ms against 0.07 for a usual crate. Dropped |
| Clear a downloaded jar in the gate by its digest | Not built. It would spare 480 questions, but the install's report is made from half of them |

Next would be to render Cargo's listings without parsing every line, to clear a whole folder of jars from one answer, and to ship the init script's classes compiled.
