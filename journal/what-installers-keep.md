# What installers keep, and what they would build

A tester of the fixes to `keel install` found more places where keel's imitation of an installer was wrong.

## pip without builds

`--only-binary=:all:` does not hold for a dependency that a wheel names by its address.

| Option | |
|---|---|
| Refuse when keel reads such a wheel | The first fix. It missed every install that goes to pip before keel has read the wheels, and refused addresses of wheels |
| Refuse every hand-over to pip | It would refuse all unpinned requirements. Not built |
| `pip install --dry-run` first | That builds too, for the metadata. Not built |
| **Refuse inside pip** | keel's hook is there already. Each step of a build is a child of pip's own Python, so an audit hook raises at the first |

## A file of both a wheel and a built package

Stamping the wheel again after the installer mends the second run, but not the run after an edit or a restart, which lays the wheel again. So a built package that would lose
a file is built again. Leaving its file in place was rejected: nothing vouches for the files of a local package. A new stamp could hide a build's edits to the wheel's
other files, so it is taken only if none of those has a newer ctime.

## Wheels on this machine

A receipt for a local wheel was the first idea. But an installer keeps a namesake that it finds, so its success proves nothing. The files are compared instead.

Sending every hashed pin that a folder of links has to pip would have taken wheelhouses of public packages off keel's own path, and refused them under `--ignore-scripts`.
They go to pip only once the catalog has shown that it lacks the file.

## Hidden folders in pnpm's tree

Leaving them out of the stamp is not enough: Prisma's client has an install script, so it is laid again on every run, as is every package after a restart. Such a folder
is therefore emptied entry by entry, around what is hidden. It still goes whole when the lockfile no longer has the package.

## Versions of pnpm, and settings

Contested commands are common, so pnpm 12's order is followed and compared with the real one. An unfit dependency of an optional package is rare, so it goes to pnpm.
pnpm 11 was not at hand. It gets the hand-over, pnpm 10's order of names, and pnpm 12's owners of commands. Of those owners, only npm's `npx` was compared.

Two leads were true, and wider than reported. `ignore_scripts=0` made keel skip scripts that npm and pnpm 12 run. `shamefullyHoist: false` cancels `publicHoistPattern` in pnpm 12
as in 10. Both go to the installer now, as does any switch that is neither true nor false.

pnpm 10 hoisted another version after keel's part, if only that one had a script: it hoists again from the packages that it adds. Where one of those competes for a hoisted name,
keel now tells it that all are missing, so it sees the whole graph. That install takes pnpm's time. Three other shapes, two with aliases, agreed without the change.

## Still open

- What users generate beside a package with a script, and rebuilds under `--ignore-scripts`, were left open here. See [what-scripts-leave.md](what-scripts-leave.md).
- A stop in what an installer fetches itself still comes after other packages have changed. [The options](sequences-of-installs.md#refusals) are as they were.
