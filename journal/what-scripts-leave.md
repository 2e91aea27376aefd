# What scripts and builds leave in pnpm's tree

keel lays a changed package again, and has its script run again. pnpm does neither, so it keeps two things that keel lost: what a user has generated beside a package with
a script, and a build, if the next install runs no scripts. `npm ci` keeps neither.

## Hidden folders

Prisma's script puts a stub into `.prisma`, beside its package, and the user's `prisma generate` replaces that. Another script may fail if its folder exists.

| Option | |
|---|---|
| Delete all before the script runs | The first version. It loses the user's work |
| Delete none | Tried before that. A script that runs `mkdir` fails on every second install |
| Set them aside, and put back what the script has not made | The stub would replace the client. Not built |
| Set them aside, and put all back | The old client would replace one that the project's own script has just generated. Not built |
| **Record what appears while the scripts run, and delete only that, if it is unchanged** | The script meets the rest, as under `pnpm rebuild` |

The record is synced and does not depend on the boot. It is written after a failure too: noting only what was there before would count what the user generates after a failed install as the script's.

There is no record if pnpm alone has run the script, or if keel was killed meanwhile. A script that cannot meet its own output then fails, as it does if the user has changed that output.
Nothing shows whose such a folder is, so keel keeps it, and names it in the error.

## Builds where no script runs

| Option | |
|---|---|
| Lay it again | Exit 0, and the package no longer loads |
| Refuse | It would stop every project that installs without scripts and then rebuilds. Not built |
| Lay the archive's files, and keep those that were added | A build may replace files too, as esbuild's does. The mix is nobody's tree. Not built |
| Hand over whole | pnpm would keep edits and damage in all other packages. Only where it runs anyway, for patched or git packages, since it may fill the built one again |
| **Keep that package, lay the rest, and say that its files are not verified** | Its archive is still verified and judged |

The first idea was to ask `pendingBuilds` in pnpm's state whether a package is built. That is wrong: after `pnpm rebuild NAME`, pnpm 12 had taken it off the list and pnpm 10 had not, and
pnpm 12 left it there when an install built it. So keel keeps a package unless it can show that it is no build:

- it equals its archive;
- a file of the archive is changed, and pnpm cannot have done that: the script is not allowed, or pnpm has not written its state since keel laid the package, which every rebuild that was tried did.
  Files that are only added may be from a build by hand, as with node-gyp, so those stay;
- pnpm's record has another hash for it, or none, as after a kill;
- a file of the archive is empty or all zeros, as after a power cut.

An edit to a built package cannot be told from the build, since nothing says what a script writes. It stays, as under pnpm, until the next install with scripts.
Its commands are read from the folder, because a build may have put a binary in a script's place.
