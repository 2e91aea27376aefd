# An advisory that names a snapshot

## The problem

A record lists `1-SNAPSHOT`, or has a range that covers it and not `1-20240101.000000-1`. The files belong to the builds. Clients ask
about the name too, so they refused the builds. But the leader marked no file, and so held no bytes.

We tried `keel review --release` and `--revoke` of the snapshot and of a build, also after an ended hold, and `--revoke` without a target.
Under an advisory on the name, a renamed copy passed in all 7 cases, even the 4 revocations, and 2 of 3 releases left the build refused without saying
so. Under one on the whole project, the same 2 releases did.

## Options

| Option | Verdict |
|---|---|
| Teach only the review to revoke the builds | Copies would pass until somebody revokes. Not built |
| Let `covers` match a build by its snapshot, for everybody | The smallest. But a build's proof lacks the snapshot's leaf, so later builds would be refused after a person had overruled the snapshot. Not built |
| Have intake add the builds to the hold | Each new build would pass until the next reading. Not built |
| **Judge a build as if the advisories that hold its snapshot listed it** | Built, for the leader and the review, which can read the snapshot's leaf |

What is stored are ordinary holds on files and bytes, so no format changes and clients of 0.3.0 obey them. A leader of 0.3.0 that withdraws
such a record during an upgrade would leave the builds held, until `keel review --release` of them. That was not run.

## Overruling one build

It stays refused, since Maven needs the snapshot's page. Overruling the name with it would free the other builds unasked. So the command
lists the snapshot as still stopped.

## The team's own snapshots

A first version added the snapshot's name to every review. With `--revoke`, under an advisory on a public namesake, that would have revoked
the team's snapshot for good. Now a review no longer shows such an advisory for that snapshot, and the leader refuses
a review's revocation of a snapshot whose builds are published here.

For a while only `--release` added the name. Then `--revoke` of a team's snapshot that an advisory listed exited 0, and said that advisories held
no named version there. An independent tester found that the test of the refusal had been dropped with that change, and restored both.
