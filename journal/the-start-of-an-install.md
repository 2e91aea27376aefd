# The start of an install

[The first request](the-first-request.md) has what came later.

A cold install sent its first request for files only after all its imports and two plans. By `-X importtime` (the least of nine) and CPU clocks, for 1,213 npm packages or 155 wheels:

| Step | Milliseconds |
|---|---|
| Python and the command | 15 |
| Importing the configuration, with msgspec, pathlib and socket | 100 |
| Importing asyncio, uvloop and the client | 120 |
| Importing the pipeline | 30 |
| The first plan, with its imports: npm, pnpm, uv | 115, 189, 48 |
| Reading the kept plan: npm, pnpm, uv | 15, 24, 14 |

**The rule.** On a machine without a store, a process is forked before any import. It plans under the trees' locks, keeps the plan, and names the catalog's keys. The client asks for those as soon as it is loaded,
and holds what arrives until the pipeline is. Those files are used only if the final plan expects all of them, and the verdict is made as before. No upstream is asked for anything early.

In single traces on a busy machine, the request left 250 to 510 ms after the client's first question before, and 10 to 50 ms after it with this. The effect on the whole install was not measured by itself.

The earlier planning process took no lock, although planning finishes an interrupted removal. It would also have read a named pipe of requirements before the install did.

Considered, and not built:

- **Guessing the files from a rough parse.** The exact plan is ready about when the client is, and a guess downloads what is omitted.
- **Writing the request to an early socket, before asyncio loads.** It would gain about 90 ms more, by the table. But a TLS session cannot be handed to the event loop, so only plain HTTP would gain.
- **Stand-ins for modules that libraries import and never use.** About 20 ms, by the same profile. The time is spread over 410 modules, so a client with frozen modules is the better remedy.

## An install with nothing to do

In the agent it took about 600 ms of CPU under pnpm, of which two thirds were `lstat` of 47,000 entries from Python. `machine/_stamps.c` now reads them without the GIL, a package at a time on all cores. The same
pass ends every cold install. The stamps of built Python packages and of scripts' output are stored for good, so they keep their earlier form. The agent asks Node its version once for each binary.

With npm's lockfile it now takes 0.14 s at a round trip of 30 ms (one run), against a goal of 0.09. Python's start is 20 ms of that, the kept plan 15, and the verdicts up to 40 of CPU. The beat is asked for while the tree is read,
so the verdict costs one round trip on an open connection. Watching the tree with inotify would spare the reading, but misses a write through another hard link.

## Install scripts

Over a complete tree, `npm install` took 2.9 s on a busy machine, of which 2.1 s were reading the lockfile and the tree. `npm rebuild NAME` took 1.6 s, and treats failures differently. Worse, npm 12 ran none of the
benchmark's scripts, since the project allowed none: it only unpacked `core-js` slowly. So keel now lays a package itself if npm is of version 12 and no policy could allow its script. Any setting of that
policy, and any key of `allowScripts` that is no plain name, still sends it to npm. A policy in npm's own built-in `npmrc` is not read.

In one run, the share of `npm ci` fell from 0.38 to 0.14 cold, and from 0.44 to 0.05 warm. That says nothing of projects that allow scripts, which `--approve` measures: they still wait for npm.

## Bytecode

Bytecode is kept in the store with its wheel, so only the first install on a machine compiles: [1.00 of uv's time cold, and 0.28 warm](figures-of-earlier-releases.md#other-projects-with-scripts-off). The first does the same work as uv, and cannot take a third of its time unless the cluster makes the bytecode. An earlier prototype with
ready files took 7.5 s to install and import 13 libraries, against uv's 19.6 s, for 36% more bytes. That is not built, nor are wheels that the cluster builds.
