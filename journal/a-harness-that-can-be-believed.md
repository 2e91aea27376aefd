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
