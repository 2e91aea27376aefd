# A harness that can be believed

The only run of the whole fleet with the real client failed, and much of that was the harness. Issue 66 lists six faults of it. This is what was done about each.

## Agents apart from the starts of installs

Agents shared an event loop with the code that starts cold installs, so a burst of beats made installs begin up to 7.5 s late.

- **Considered: a starter process that follows the schedule alone**, with agents left where they were. A client's faults need both its agent and its
  installs, so those clients would have kept the old way, and there would have been two paths. Not built.
- **Chosen: each load process has a second process for its agents**, and sends it four kinds of orders over a socket. The load process keeps
  the clients' homes and faults. Copying a home needs a still agent, which the shared loop gave for free. Now the agents' process is stopped during the copy.
- Agents get 0.4 of the clients' cores. That is a guess from the computed plan for the fleet (180 cores to 200), so it is an option.
- A warm install still runs in its agent's loop, beside other clients' agents. Its lateness is now measured there, and reported apart from the cold installs'.

The test stops the agents' process, and sees a cold install begin and end meanwhile.

## Records

Lines were already appended as they came, but never synced. When clients came to hold each version was kept in memory until the end.
Now that is written every 5 s, all is synced every 2 s, and nodes' logs are saved every 30 s. Machines send each other nothing, so only
whoever collects the folders can save those of a machine that is lost. `merge` therefore takes copies from any time, and drops repeated records.

Errors have their traceback in the history. The 7,607 `FileNotFoundError`s came from a working folder that was deleted under the workers. `replay`
and `stage` now move to `/` once their arguments are resolved, which covers all that they start.

## Lateness

A node's fault was dated before the thread that applied it had started, and that thread first searched all of `/proc`. So the record hid part of the delay.
The signal now goes at once to the processes of the last sample, and the search follows for any that were missed. A client's fault was always recorded as on time, and is now timed too.
The last line says `LATE`, and why. In `target` that stands before the figure, which scripts read from the line's end.

## A fixed rate

`overload` guessed the capacity in 5 s, and offered a multiple of that. A faster product was offered more, and a wrong guess gave a goodput of 133%.
The guess is gone. `--rate` is 16 a second, the median of the four guesses of [an idle machine](one-connection.md#on-an-idle-machine), and the arrivals have a fixed seed.
On another kind of machine, take the rate from the line of delivered installs, and keep it for all the runs that are compared.

## Real installs

They run in six places, and not on every load machine: a thousand machines with an install every 2 s would be a second load as large as the first.
Projects differ in size, so each wait under faults is divided by its own project's calm median before the p99 is taken. They use `--ignore-scripts`, since an
installer's own seconds would hide the fleet's part. It is an option and no default, because the projects have to be downloaded.

## A catalog built beforehand

- **Tried: `keel backup` of a small cluster, and `keel restore` into the layout's.** It is rightly refused: "not a backup of this cluster".
- **Considered: writing the catalog's database directly**, as `compare`'s corpus does. That needs a stand-in for the authority, which a fleet run must not have.
- **Chosen: run the layout's own replicas on loopback**, with their keys, import, and keep their folders. The data names no address. This takes a copy for each replica,
  but they start exactly as after an import. Mirrors start empty. `--catalog-of` hands the keys and the folders to a later workload.

It has run on one machine only, with addresses on loopback. Rehearse it on two before borrowing many.

## The first runs

One run each, on 32 cores. Those of 858cdb35 were on a host that took up to a minute and a half of CPU time from each.

| `target` | Commit | Agents' share | p99, ms | The harness said |
|---|---|---|---|---|
| `calm` | 3fa71902 | 0.4 | 114 | It had room. The old harness gave 115 |
| `frozen`, with `furo` beside it | 3fa71902 | 0.4 | 258 | Installs waited for a core. Real installs: 595 ms calm, and 2.18 times that at p99 under the fault |
| `frozen` | 858cdb35 | 0.2 | 411 | Saturated, with late packets |
| `frozen` | 918d92c3 | 0.2 | 153 | Installs waited 13 ms for a core. Agents were held up for 783 ms, so warm installs were late |
| `frozen` | 918d92c3 | 0: shared | 167 | Installs waited 38 ms for a core |
| `reach` | 3fa71902 | 0.4 | 761 | Warm installs were late |
| `reach` | 858cdb35 | 0.7 | 639 | Installs waited for a core. The old harness gave 639 |
| `flapping` | 858cdb35 | 0.2 | 342 | Faults were 0.6 s late |
| `region-stalled`, `region-slow` | 858cdb35 | 0.2 | 14,011 and 24,401 | Installs waited for a core |
| `slow-disks` | 858cdb35 | 0.2 | The slowest: 2,537 | The same |
| `dead-connection` | 3fa71902 | 0.4 | The slowest: 15,379 | The same |
| `overload` | 3fa71902 | | Goodput 91% | It had room |

My guess that one split of the cores would suit all cases was wrong, so each target has its own. In a rush, 20 cores are too few for both sides: with four, the agents fall behind,
and the cold installs no longer do. A share of 0.3 is untried. With 120 mirrors, staging took over three minutes, so only the busiest region has 20.

`slow-disks` delays only Python's own `fsync`, and does not reproduce the 18 to 29 s that a tester saw on slow disks. It is too mild to show that bug fixed.
