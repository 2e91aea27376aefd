# Stopping packages on an upstream's or a feed's word

Intake stops installs across a fleet because a stranger's server said something. Both kinds of error
are costly: malware that stays allowed, and an outage or a bad record that takes packages away.

The sections up to "The first reading" describe the first design. Those after it say what replaced it.

## Remembering

If a person releases a hold, the next refresh must not put it back, even after intake's disk is lost.
A database on the intake node was the obvious place, and fails that last test. Instead each release
and project has flags in the catalog: a cause, such as an advisory's id, and its reason. The planner
acts once for each cause. Reading a feed twice therefore changes nothing, two intake nodes cannot
fight, and the list of versions in review is rebuilt from the catalog. Ending one cause hands the hold
to the next, and a person's own hold is never ended.

## Telling a removal from an outage

PyPI answers 404 for a project deleted as malware, and so does a misconfigured proxy for everything.

| Rule | Fails when |
|---|---|
| Never believe a 404 | The deleted malware stays allowed. |
| Believe it the second time | An outage lasts for two looks. |
| Also require the index's first page to answer | Only project pages are broken; a test does this. |
| Also require another known project to answer, and few to be missing | The only two known projects are both deleted. That gives a warning and no hold. |

We use the last, and the first page only when there is no other project. An empty listing is never
believed unless it says `quarantined` or `unpublished`. HTML that is cut short parses without complaint, as a
listing with fewer files, so a page that opens `<html>` must close it. An npm version that is missing
from the packument is looked up by itself first: we admit from that document, and a cached packument
can be older.

## The brake

Revocation is permanent and a hold stops installs just as well, so doubt costs only a person's time.
The limits are per hour, since a limit per batch is beaten by a feed that drips. 500 versions, or 20
with admitted files, are guesses and not measurements. "Admitted" stands in for popularity.

Real records shaped the rest. One state of MAL-2025-47141 gives `@ctrl/tinycolor` both a range from 0
with no end and the true range, 4.1.1 to 4.1.2. Revoking by range would have destroyed every good
version, so ranges only hold. MAL-2025-7076 was withdrawn eight months after it was published, so holds
must end by themselves.

## Real records on a running cluster

We took 30 `MAL-` records from ossf/malicious-packages and three CWE-506 advisories from GitHub's
database, and served their ids, names, versions, ranges and withdrawals from a local feed. They had
version lists, open and closed ranges, both at once, several packages in one record, seven withdrawals,
and names such as `--no-audit` and `4123`. A local upstream offered harmless stand-ins for 114 versions
in and around them, a third admitted beforehand. Five records were first served in an earlier
form, rebuilt from their own histories. `keel fetch` gave the documented answer for all 114, both times.

Records are often rewritten between a range and a list, so we then invented one more such edit: a
closed range replaced by the versions in it. Those stayed held and were never revoked, because each
advisory acted only once on a version. Now a version that only its range held can still be revoked.

Two results are as designed, and still cost something. MAL-2026-3178 had an open range from 2.2.2 of
`@cap-js/sqlite`, which holds the earlier, clean versions too. MAL-2026-4750 named fastapi 0.136.3 and
was withdrawn three days after its date of publication: a cluster that read it in between has lost
that version for good.

## The first reading

We generated a feed of 230,000 records, an eighth of them naming a version. On a shared 32-core
machine it was applied in 95 s, during which the slowest `keel fetch` of a new package took 3.6 s. Reading it
again after a restart took 32 s. Intake's resident memory was 1.0 GB and 0.5 GB, mapped catalog
included. What has admitted files is stopped first.

The first attempt had done a quarter of that in 140 s, with nodes at 3 GB. Intake's steps did not
clear the list of changed leaves that the audit log reads, so each act of a batch named all the
leaves before it. No test with a few advisories had shown that.

## A feed holds, and a person revokes

The brake was the wrong fix. It limited how much a feed could destroy, and the two costs noted above
remained: a withdrawn report lost a version for good, and an open range held the clean versions before
it. It also needed a count and the closed ranges in intake's folder, so erasing that folder while the
feed was down freed a version in a malicious range.

Once a hold could stop bytes as a revocation does, nothing was left for a feed's revocation to add. One
op now replaces all that an advisory holds of a project, ranges included, and the authority applies it
to later files too. Intake runs the authority's own function on its copy of the leaf to see whether an
op would change anything, so the two cannot disagree and a restart sends nothing.

For one id in two feeds we weighed three rules:

| Rule | Trouble |
|---|---|
| The last reading wins | The hold flips at each restart. |
| The later `modified` wins | Any feed can end another's hold, and a private feed may reuse an id by accident. |
| The union | The catalog does not say which feed named what. |

We took the union. After a start, a hold only widens until every feed that might name it has been read,
so one dead feed delays the others' withdrawals. Naming the feeds in each hold would avoid that, but a
changed URL would then rewrite 220,000 leaves.

One record could also cost a whole document: a lone surrogate or deep nesting makes the JSON decoder
give up. Such a document is now repaired and decoded again, record by record.

## Admitting only after the feeds

Intake used to admit from its first second, while the first reading took a minute and a half.

| Rule | Fails when |
|---|---|
| Wait for a reading after every start | An outage of the feed plus a restart stops all admissions. |
| Wait only if the catalog has no advisory's hold | A second feed is added, a first reading is cut short, or a feed is empty. |
| Wait only if the catalog has no mark for that feed | Intake was down for a day, and admits that day's malware as it starts. |
| Always wait for one try; if it fails, go on only with the mark | The feed is down and has news, which no rule can know. |

We use the last. Our first test for "read" was that two tries in a row gave the same warning. An index
whose records all fail after the first thousand passes that, so at most 100 may now be lacking.

`python -m bench.feed`, with 220,000 records and all nodes on a shared 32-core machine at a load of 7:
30.9, 33.5 and 29.5 s until the first admission, and 11.0, 11.2 and 10.3 s after a restart. At a load
near 20, with eight other clusters running, a first reading took 104 s.

About 8 s is reading the archive, 3 s comparing with the catalog, and the rest is the authority, which
used 18 s of CPU. In a sampled profile, updating the tree was 28% of that, committing 20%, the audit
log's leaves 15%, and the holds' own rules 9%. Intake sorts its ops by key, but each advisory has its
own reason and so its own audit leaf, at a random key. With one reason for all, as an experiment, the
first reading took 23.1 s. We kept the reasons, which `keel log` shows. Replacing pickle between the
worker and the node, and keeping four writes in flight, changed nothing that we could measure
(31.6 s before, 32.5 s after).

## Witnesses instead of a count

"At most 20 missing" was meant to catch outages. A takedown of 50 projects tripped it, and since those
stayed missing, no later removal was held either. The count is gone. A project is held if it is denied,
another answers, and it is denied again; the last look covers an outage that ends just as the witness is
asked. Where no known project is left, one small public project is the witness. A proxy that serves some
projects from its cache and denies the rest now causes holds, which end when it recovers.

## When to ask for a look

A public feed adds records all day, so a warning for every batch would never be off. Status warns of all
holds until the first dismissal, and then only of those on projects with files here and of batches of
over 100. That number is a guess.
