# Installs that follow and meet each other

One install of a fresh tree was right. These bugs needed a second one: at the same time, after a kill or a power cut, or with another installer's share of the work.

## Locks

The lock was an `flock` on the folder around the tree's path, taken in two rounds and given up before any script ran.

| Option | |
|---|---|
| `flock` on the real parent, held through the scripts | A build in `~/.virtualenvs/a` would time out an install into `~/.virtualenvs/b`. Not built |
| `flock` on the tree | It may not exist yet, and installers replace it. Not built |
| A lock file | It would stay in the project, or in a `KEEL_HOME` that others do not share. Not built |
| **One byte of the real parent, chosen by the tree's name** | No file, and no neighbour waits |

A folder takes only shared byte locks, so a run sets its own and then asks for another's. Two that meet both step back, for a random time. A tree that exists is locked
itself too, for containers that mount one volume. Planning asks for each lock before it looks into a tree, so hand-overs are covered, and no project is planned twice.
A run that meets a lock releases all of its own, so no circle can form. Scripts get the list of held trees in a variable, and their own `keel install` does not wait for those.
At first it took no lock on them at all, so two that one script started deleted each other's staging folder. Each depth of scripts now has a byte of its own.
A script that cleared its environment then waited for the outer install.

| Option, for such a script | |
|---|---|
| Ask the kernel who holds the lock | A lock of an open file has no process, and the holder may be the agent. Not built |
| Go by ancestry alone | A script that starts its install through a daemon or in a container has only the variable. Not built |
| **Read the variable from the nearest ancestor that has it** | Two reads of `/proc` for each ancestor, in every install that lacks it. Not measured |

That leaves a script which has neither the variable nor an ancestor that it may read. It cannot be told from a stranger, so it waits, and fails after `--timeout`.

The variable also outlived its holder. Something that a script had left running could later install beside an unrelated install, and an inner install that outlived the outer one held up nobody.
Now the variable names a random byte that the holder locks, and counts only while that is locked. A taker also looks at all deeper levels.

If the command alone is killed, an installer that it had started goes on. Passing the descriptors down was rejected: any daemon that a script starts would keep them.
Killing the installer too would leave its scripts running. So a shell beside the installer holds them, sleeps on a pipe from the command, and once that closes waits for the installer's end.

## The agent

Since locks are shared ones, the command can take the agent's before it hangs up. It also gets the last steps, pickled, so the agent's death during the scripts changes nothing.

Doing the work in the command when the agent is silent was thought to give two writers. With the locks it does not: an agent that was paused in the middle still has them, and the command
fails after its timeout. One that was paused earlier wakes to a closed socket.

## Refusals

| Option | |
|---|---|
| Vet each installer's command before the commit | It would judge the old tree, and so refuse the install that replaces a revoked package. Not built |
| Roll back after a refusal | The installer's own changes cannot be undone, and it would put revoked code back. Not built |
| **Judge local archives first, and let a whole hand-over go before the other tree** | The other tree is verified and staged, dropped, and laid after the installer, under a new verdict |

Waiting broke projects whose scripts or builds use the other tree: they failed on every try, or ran the old packages and exited 0.

| Option, for such a project | |
|---|---|
| Lay the other tree after a failure, and try again | A script that succeeds with the old packages goes unnoticed. Not built |
| Run the installer without scripts first | pip has no such mode, and pnpm would then skip the builds. Not built |
| Refuse if the lockfile names a stop | The installer may leave that package out. Not built |
| **Wait only if the lockfile names a stop** | Any other refusal by that installer, as of an unpinned dependency, comes after the other tree has changed |

What an installer fetches itself, such as a build's dependency or an address, is known only once it runs. A stop there still comes after other packages have changed.

## Power cuts and built packages

A cut that emptied a RECORD left nothing to say which files to remove at the next change of version, and uv then left them. Fetching the old wheel again fails just when it matters, since it
may be revoked. Syncing each RECORD costs one sync for each package. Instead one synced file in `KEEL_HOME` has all that keel has laid, and stands in for a RECORD that is cut short or has zeros.

That file also has the receipts of built packages, whose files are synced, so `--ignore-scripts` can vouch for them after a restart. Where it cannot, keeping the package could keep a namesake or a revoked wheel, and
removing it loses what the option forbids to build. So it refuses.

## Strays in pnpm's tree

One stray file sent the whole install to pnpm, which takes the packages that it finds on trust, so edits survived. keel now lays all but the stray's place, and pnpm runs afterwards, as it does for scripts.

## Times and modes

Dropping the copy of the time in the store's code would have missed spares, which are made earlier. One pass over the staged tree covers links, copies and spares. Bytecode names its source's time, so
its header is rewritten on the way out of the store. The pass took 0.12 to 0.16 s of CPU for 20,000 files (five runs, on a busy machine). Writing bytecode, and the sync of the RECORDs, were not measured.

Partial `x` bits go into the byte that said whether a file is executable. 0.3.0 reads any value but 0 as true, so the table's format is unchanged. Who wins a command's name is known only when all rivals have arrived, so
those files are written last, and rivals are in each other's fingerprints.

## The store

Spares were checked while the install planned, to save time, and believed afterwards. Checking just before the move would only shorten the gap. The folder around a spare now moves into the staging folder first, which keeps its ctimes.

If the home's disk is full, the install starts again with a store inside its staging folder.

Under `keel run`, an installer that can do with any folder gets an empty one in `TMPDIR`, which is erased when it ends, so no later install
can find a stopped file there. If the record of what was served cannot grow, it is deleted and kept in memory: a later agent then erases the cache.
Before, a failed write erased the cache and was tried again.

That much passed, but npm took 45 s. The agent had no room for the next leased file, so npm waited until the kernel broke the lease, and a
paused installer would have gone on unvetted. A link into shared memory was rejected, since after a reboot another user could supply a
library under that name. Each checkpoint now has three spare files, which take turns.

## Wheels from a folder of links

pip notes no digest for these, so a revocation of the digest alone missed an installed one. Judging the folder's files, as for uv, was rejected: it passes once the wheel is taken out of the
folder, which is what the refusal advises, and it refuses for a namesake that was never installed. The hook that marks pip's builds now notes the digest too. The package is still judged by its name as well, since a build may have added a local label.

What uv or an earlier release has installed has no note, and pip kept it although the revoked wheel still lay in the folder. Before pip runs, a wheel in such a folder now lends its digest
to the installed package if their RECORDs agree, so a namesake refuses nothing. At first a folder that only `pip.conf` names was not searched. Once the wheel has gone there is no fix: an archive's digest
depends on its members' order, dates and compression, none of which is installed, and a revocation of a file that the catalog never had holds nothing but that digest.

## Imitation

Handing over for every npm before 11 would have cost all users of Node 20 and 22 keel's own path. Only a lockfile in which something would be pruned goes to npm. Other differences of npm 10 were not searched for.

pnpm's minimum age has exceptions, and pip's order of tags depends on its version. In both cases keel only notices that the answer is in doubt, and asks the installer.

## The differential test

`tests/install/test_sequences.py` plays seeded rounds of switches of branch, kills at a rename, edits, deletions, emptied files and runs of the real installer, against npm, pnpm, uv and pip. After each
`keel install` the tree must equal the installer's from a fresh checkout. `SEEDS` chooses other seeds. No script runs in it.

It was first run after the fixes above, with four seeds, and found only empty folders: those that a removed wheel had outside of its packages, and an empty `.pnpm/node_modules`, which pnpm 12 does not always make. It passes over both.
With the fixes taken out, the first seed fails for uv and pip, and passes for npm and pnpm.

## Leads

A receipt could be saved after the lock was released. The last steps now run under it. vite's seven paths under pnpm 10 are [known](npm-and-pnpm-trees.md), and change nothing that runs. They were not tried again.
