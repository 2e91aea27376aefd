# Only a publish or the operator says whose a name is

Independent testers found eleven ways in which a stranger's public package took the place of a team's. Three had come with the fixes of the round before.
Each went through an inference: that an index is a placeholder since nobody had seen a project there, that two projects are one since they share a file or
only a file's name, that the public copy is the original since its date is earlier, that a registry is empty since its ping answers. A stranger or an ordinary
fault can arrange each of those.

## The rules

- An index is a placeholder only if `KEEL_PLACEHOLDERS` says so. A project leaves a named upstream only if `upstream-names` leaves it out.
- An index that a command has asked counts against all others until its comparison has succeeded. Only equal bytes make a file a copy.
- An inference may lead to a refusal that names the deciding command. It may never lead to an install.

## Options

| Problem | Option | Verdict |
|---|---|---|
| An index with a file of its own beside public ones | Refuse its listing, as 0.4.0 did | That refused every caching proxy that had kept a deleted release. Not built. |
| | Narrow the other index's listing | uv asks both at once, and pip in either order, so the other listing may be gone already. Not built. |
| | Refuse once one process has two listings, and end the installer | Chosen. A proxy alone still works, and so does one that has all the source's files, since no stranger's file is left to take. |
| A page of links | Compare all its projects when it is read | That tells upstream every name on a wheelhouse. Not built. |
| | Compare a project when an index lists it too | Chosen. |
| A vendor's old copy of a public library | Move it by itself, as before | A team's open index whose file a stranger has uploaded beside a 99.0 is the very same state. No rule can move the one and keep the other. |
| | Refuse whenever the default upstream has the name too | Any stranger could then stop a team's builds by one upload. Not built. |
| | Refuse only if the two share bytes, or the vendor's version is `X+local` of a public `X` | Chosen. A stranger needs one of the team's files to cause the refusal, and one command ends it for good. |
| | A source for each release | It needs a new format of the catalog, and gives an unpinned install the stranger's 99.0 again. Not built. |
| A named upstream that redirects for what it lacks | Take the redirect for a 404 | By itself that holds the team's admitted files as removed while one folder is away, and also every public project that had come through the redirect. |
| | The same, but it never shows a removal | Chosen. |
| A saved pattern such as `@acme-*/*` | Refuse it at the start, like a new one | Intake would not start after the upgrade, so no advisory would take effect. It now counts as `@acme-*`, with a warning. |

## Where it ends

A stranger who has every file of a team's index that is no upstream, and uploads them all, makes that index look like a stale copy. keel then gives what pip alone gives.
Naming the index as an upstream, reserving the name or publishing it ends that.

The agent knows the indexes that a command has asked, and not those that it might ask. It [notes them on disk](bugs/run-restarted-agent-forgets-indexes.md) for its successor.

## The price

Machines with an empty default registry need the new variable. Clusters with a vendor's index need `--upstream-names`. A wheelhouse with a wheel of its own build is
refused beside an index that has the project. An index with no hashes costs a download of each of a project's files, when a second index lists that project. Times were not measured.

`tests/intake/test_drawn_confusion.py` draws sources, faults and a stranger's uploads, and has pip, uv and npm alone as its judges. 4 of its 30 cases fail on the earlier code.
