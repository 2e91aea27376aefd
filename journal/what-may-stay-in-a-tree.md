# What may stay in a tree, and what keel may delete

## The problem

Fresh trees were right. Over an existing tree, a review of 0.3.0 made `keel install` erase a virtualenv with work in it, and print
"Verified" over a revoked wheel, a namesake and empty files. Three guesses lay behind most of it:

- what is installed was told by name, version and tags (Python), or by "no newer than" (npm);
- whatever keel did not expect was taken for a stray, and any doubt about an environment for "there is none";
- what a script had built was kept, though nothing knows what the script read or wrote.

## One receipt

A package stays only if a receipt in `KEEL_HOME` has its archive's SHA-256, and a stamp of its files that is still equal. The digest
is compared with the catalog's at the verdict. If it differs, the install starts again and keeps nothing, which gives the right tree or the usual error.

| What a stamp could be | |
|---|---|
| The hashes in RECORD | They are the package's own word, and npm has none. Not built |
| Every byte | Sound, but reads the whole tree on each run. Not built |
| Inode, size and mtime | Misses a same-size edit that restores the date, and a chmod. Not built |
| **Those, with the mode and the ctime** | No call can put a ctime back. One `lstat` for each file |

ctime had been rejected because a new link changes it. That errs on the safe side here, and a stored file now gets only one link.

A power cut can keep a file's size and times and lose its bytes. Syncing the tree would put a flush of the whole file system into each cold
install, which was not measured. Instead a receipt's name includes the boot's id, so the first run after a restart lays all again from the store, which
checks every byte. A cut can also empty a RECORD. If the same release is wanted, its wheel replaces the files. Otherwise the install
goes to uv or pip, which cannot know that package's files either, unless keel has [kept that RECORD](sequences-of-installs.md#power-cuts-and-built-packages). The tests imitate a cut by emptying files; no machine was restarted.

Two wheels can share a file. Laying one would spoil the other's stamp, and each run would lay one of them again. So a package that stays is
stamped anew if a new wheel has written one of its paths. A wrong first version also let a release that was only laid again win
a shared file from a new one. The comparison with uv's upgrade caught it.
That order held only among the wheels of one run: a wheel that was laid again, or removed, still took the file from one that stayed. The receipt does not say
whose copy had won, so such a run now starts afresh. Built packages are exempt, or one that overwrites a wheel's file would be built again on every run.

## Scripts

| Option | |
|---|---|
| Add Node's version and the policy to the fingerprint | Two cases of an endless list. Not built |
| Hand over whole if any script would run | Most real projects would lose keel's own path, also when cold. Not built |
| **Stamp the tree before scripts run, and never keep what the installer fills** | Scripts always start from a fresh tree. What they changed shows in a stamp |

The first version also laid packages with scripts again under `--ignore-scripts`, for no gain. It also showed that pnpm 10 then restores a build from
its side-effects cache and runs no script, which loses whatever the script had written beside its package. That cache is now off for keel's call.

Python's built packages are treated alike, except that one stays if the installer built it for keel from the judged sdist and it is unchanged.

`--no-build` and `--only-binary` do not cover editable trees. uv has `--no-install-local`. pip has nothing of the kind, and a line in the
requirements can undo `--only-binary`, so the files are read first and the install is refused if pip could build. Giving pip a filtered copy would
have meant imitating its parser for just the files that keel did not understand.

## Deletion

An environment is made only in a folder without files. Outside of the folders that `npm ci` empties and pnpm's virtual store, keel removes only links,
shims and packages that it or an installer made. Before the commit, the staged tree is compared with the real one, and a folder, file or link of another
kind in the way sends the install to the installer. A linked `node_modules` is refused, and not handed over, where `npm ci` could empty somebody's folder.

No RECORD lists a package's files while it is being changed. Removing RECORD last would make half a package look installed, so the list of old and
new files is synced first, as `.keel-unfinished`. The next run removes those that no RECORD has by then, before it plans, so also when it then hands over.
Rolling the commit forward was rejected: its verdict is old by then. The list's draft first lay in the environment, where a kill left it to make an
empty folder look occupied. It is now written in the staging folder.

## Links from the store

A stored file that had been in a deleted tree was linked into the next, with that tree's owner.

| Option | |
|---|---|
| Check owner and group | Leaves access lists and open descriptors. Not built |
| Link only while ctime equals mtime | Built, in C and Python. It fixed the owner and the open file, but an edit and a deletion within one clock tick still got through |
| **Only the install that unpacks a package links it** | One flag, and no change to the C |

## Costs

Seconds for `keel install --no-agent` over loopback, on four cores of a busy machine: the median of five, with the range. The packages are made up:
300 tarballs of 62 files, and 100 wheels of 184, without bytecode. The two versions ran one after the other.

| | npm, before | after | pip, before | after |
|---|---|---|---|---|
| Cold | 0.88 (0.64-1.10) | 0.84 (0.66-0.89) | 0.81 (0.79-1.05) | 0.71 (0.69-0.80) |
| Nothing has changed | 0.35 (0.26-0.37) | 0.31 (0.28-0.35) | 0.29 (0.24-0.38) | 0.38 (0.33-0.38) |
| Full store, tree deleted | 0.46 (0.43-0.48) | 0.64 (0.60-1.08) | 0.53 (0.47-0.54) | 0.76 (0.74-1.01) |

Not measured: installs from spare folders, which now end with the stamps; scripts that run again on every install; the second download of a package
with scripts, which keel now verifies itself; and laying all again after a restart.

## What was left open

Refusals that only an installer meets, emptied RECORDs, and built packages under `--ignore-scripts` are in [sequences-of-installs.md](sequences-of-installs.md).
