# Own builds beside upstream's

## The problem

A project had one source for good, and the first publish took its name. That is right when a stranger has a private name upstream. It is wrong for a company's patched build of a public project, whose public releases then ended without a word.

## The rule

- A first publish or import stops if upstream has the name and all its own versions look like builds, such as `1.0+acme1` or `1.0.0-acme.1`.
- With `--beside-upstream` the file joins upstream's project. Intake never changes or removes it.
- `keel give-back` turns an internal name into such a project.
- A private name is published with no option, and upstream does not hear of it.

## Telling a clash from a squatter

| Option | Against |
|---|---|
| Stop whenever upstream has the name | Whoever registers a private name upstream could block its first publish, and the way out would invite `--beside-upstream`, which lets that stranger in |
| Ask upstream for each new name | It tells upstream of every private name |
| Require that upstream has the base release | The tester's case had `1.0+acme1` beside a public `2.0` alone |
| **A version with `+` or an unusual word, and a name that upstream lists itself or has supplied** | Chosen. npm, Maven and Cargo have no list, so there a clash is seen only once someone has asked for the project. A build with a plain version is not stopped either: an import names it, and `keel give-back` undoes both |

Only such versions make a publish wait for a mirror and intake. If those cannot answer, it is refused, and `--claim` goes ahead.

## Storing it

A new field of an entry would need a new format. An entry's `origin` is free text that only upstreams' files use, so `published` marks an own build. Clients and mirrors of 0.5.0 list and serve it like an admitted file that upstream's page lacks.
The ops are new, so a leader of 0.5.0 refuses them and does not take the name. Intake's view of a project leaves these files out, which covers removals, moves and refetching in one place. The leader checks it again.

Advisories hold an own build if they cover its version, since it is a build of the project that they name. A review does not revoke it.

A merge gave an internal name to the internal side. With a backup from before a name was given back, that would have undone it. So the upstream's side wins if it has one of the other's files as an own build.

Giving back needs the scope `revoke`, as claiming does: a token that may only publish must not open a private name to strangers. Go is left out, since a fork has its own path, and the checksum database would not know the version.

An independent tester found that upstream could later add a file to a version that the company had taken, and that pip then preferred it. The leader now passes over upstream's files for such a version.

## What a copy is

At first a file counted as a copy if upstream had its version. That dropped a self-compiled wheel, and a private project's releases that a stranger had numbered alike. Now intake says which digests upstream's files have, and admits none.

| The files, besides builds | Taken for | Why |
|---|---|---|
| At least one has upstream's bytes | The public project | Others under upstream's versions are named, since they need a version of their own |
| Other bytes under upstream's file name, and no copy | Another project | If that is wrong, `keel give-back` undoes it. The other mistake would deliver a stranger's code |
| Only files that upstream lacks, under its versions | Not known | A self-compiled wheel and a private sdist look alike, so nothing of the project is imported |

Having the copies admitted by `only_if` was considered. It would have listed a stranger's project before the name was decided.

A give-back names its copies, and they become upstream's. Intake could have adopted them by itself, but none of its writes may change a file that is published here.
Their origin is `given back`, by which a merge still knows a name that has no own build left.
