# What intake and `keel import` cannot assume

Eighteen bugs had three causes: forgetting at a restart, taking "cannot compare" for "the same", and expecting every
repository to answer as the public one does.

## Where to keep what an upstream has shown

Whether a 404 is believed, and whether a page without `</html>` was cut, depend on what that upstream has done before.

| Option | |
|---|---|
| Intake's own file | A new format, lost with the node's disk, and different on each intake node |
| Learn it again from another project's page | A full disk cuts every page, and an outage hides every witness |
| **A setting in the catalog** | Outlasts all of those. The op that records a feed's reading already stores a hash and nothing else, so a leader of 0.3.0 takes it too |

The first version noted "closes its pages" for JSON as well, which cannot be cut unnoticed. An index that later served only
bare links would then never have had a removal believed. Only HTML counts for good now, and JSON until a restart, as before.

A feed's ids went to a file instead. There are 220,000, and without them a hold only ends later, which is the safe side.

## A silent feed

Dropping the false progress alone would have turned a wait of 60 s into a refusal at the default 30 s. So silence for 10 s
now counts as the feed's outage, which already let admissions go on under the catalog's holds. A feed that has never
been read still admits nothing. While feeds are awaited, other downloads no longer count as progress either.

## What an import leaves out

Naming only files that look like archives would have missed a Maven artifact of any other kind. So everything is named
but a list of by-products. Links to folders are named and not followed: a publish cannot be taken back, and a link can lead
anywhere.

An import cannot know which of a cache's modules are public. The reserved prefixes are intake's, and asking an upstream
would tell it the private names. Go's own lookups in the cache show it only where the checksum database was on. So the
user names their projects.

A second import must finish a broken-off one and undo nothing, with no record of the first. Versions that only the catalog
has show that someone has published here, and versions that this run brought show that the old registry has moved on.
Those two decide each tag.

## One artifact in two repositories has no fix

A team's repository has `parser 1.0-team1`, and the public one has `parser 1.1`. Now let `parser` be the team's own, and
1.1 a stranger's upload. Every answer of both upstreams is the same in the two cases, and in the second, taking 1.1 is
dependency confusion. So no rule can admit the first and refuse the second. The refusal now names the upstream that has
the project, and says to add the version there.
