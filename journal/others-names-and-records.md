# Reading names, records and bytes by their own rules

Intake applied what it knew of PyPI and npm to everything, and took what it did not know for nothing:
RustSec's category, `Maven:URL`, a version `*`, a prefix that no name has, gzip around a text. Each is now read, refused or reported.

## A record about a public namesake

Feeds name a dependency confusion by the whole project. That held 2 of the team's 2 packages, and
`keel review --revoke` erased them.

| Option | Trouble |
|---|---|
| Advisories skip named upstreams | Gradle's portal and a merged repository are named upstreams too. |
| Only ranges without an end skip them | Much npm malware is named in just that way, so a merged repository would lose its feed. |
| The same, unless that upstream serves a well-known public project | Chosen. A proxy that filters out `ms` passes for private, with an alert. |

The question is asked anew whenever such a record is applied, after all other holds are saved. While
the upstream is silent the range stays as the catalog has it, so a restart during an outage changes nothing.
Listed versions are still held, which can be undone, and a review revokes nothing of a named upstream.

A tester then showed that one answer is too little to go by. A proxy that is cut off from the public registry
answers 404 for the witness, and an upstream that was no longer configured counted as private. Both ended holds on malware at
a restart, and a proxy's 503 kept new ones waiting. So seeming private now ends no hold, a named upstream is asked every 30 s
until it has served the witness once, and what was spared is then held. A hold on the team's own package that is already in
place needs a person. A proxy that has been silent ever since intake started still keeps such ranges waiting, with a warning.

A record that comes before the project is not solved: clients ask intake for nothing that is held,
and asking each named upstream about every name in a feed would be 220,000 requests. A person had to overrule it, [until clients began to ask](bugs/intake-earlier-record-holds-team-package.md).

## Records that cannot be fetched

Up to 100 were forgiven, so that one bad row could not stop a new cluster. But a record whose address
fails may name what is being asked for. Such records are now sought in `all.zip`, at once and then every ten
minutes, and one that still fails keeps a first reading from counting. Only rows that the feed itself does not find,
or has in an older form, are forgiven. The price was that one garbled record stopped a new cluster's admissions, [until those were told apart](bugs/intake-garbled-advisory-stops-admissions.md).

At first every reading waited for that download, and so did all other records. Now only the first one does. Later it runs
beside the readings, and the next one takes its result. A time limit instead would never let a large archive arrive.

## Copies of what is held by name

Learning the digests of all that a feed names means downloading all its malware. A copy of an npm tarball
carries the original's name, so admission notes that as bundled, and clients judge it as they do any bundle.
That verdict spares what is published here, and an import notes nothing. Copies that were admitted earlier, and
those of other ecosystems, are not covered.

## Reserved prefixes

Cargo's normal form is in the catalog's keys, so `-` and `_` are joined only in the comparison. A prefix
is checked where it is given. A saved one that is bad gives a warning, since a node must start after an upgrade.

## A person's hold and a copy that names the held release

An independent check of the promises flagged one refusal against P5. A person had held a release, and upstream listed the same tarball under a second
name. The checker expects that copy to install, since only revocations and advisories follow bytes. We refuse it, because its `package.json` names the
held release, and intake notes that as a bundle.

- **Following only revocations and advisories** would need a new kind of bundle in the catalog, which 0.3.0 cannot read. It would not make the install work
  either: the installed folder says that it is the held release, so `keel run` would take it out again, and `keel check` would report it.
- **Dropping the note** brings back [the leak](bugs/stop-by-name-spares-same-bytes.md), in which a copy of named malware installs.

We kept the refusal. The manual of 0.3.0 already said that an archive counts as the release that it names, and a hold can be ended. So this flag
recurs in any run of that checker which holds such a release.
