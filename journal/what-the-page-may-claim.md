# What the page may claim

A tester found nine more wrong answers on the web page. Most had one cause: the page read a target more narrowly than
installs and commands do. The options below were weighed by reading the code, and none was timed.

## A snapshot and its builds

`keel hold` turned `1.5-SNAPSHOT` into its builds, and nothing else did.

- Calling the commands' function in `keel review` and `keel log` would take two lines. But it needs mirrors and a fresh beat, and
  those two are used when the cluster is in trouble. It would not help the page either.
- Making the leader expand the name would change what a write means during a rolling upgrade.
- Chosen: a node reads a snapshot with its builds (`node/series.py`). For writes, the page and the commands share
  `Target.with_builds`. A decision in `keel review` uses the commands' function, since it is a write.

A bundled copy that calls itself `1.5-SNAPSHOT` is still judged by that name alone, as clients do.

The page has no verifying client, so it cannot ask an upstream for its builds so far. It holds the known builds and the name, as the
command does when upstream is silent. That is wider, and can be undone. The form says so.

The lead that a hold and its release made `keel revoke` revoke the name for good was true. `keel who` had a like fault:
it called a snapshot unlisted because its name, or the build that stands for others, has no files.

## Bundlers

How far a refusal has come could go by the newest stop of all. That is never falsely green, but blames a mirror for lacking an
unrelated stop. So the history takes in the stopped packages that a target bundles, which also shows who stopped them.

## An advisory about a public namesake

A fifth standing, "spared", would fail to decode in the commands of 0.3.0. So a version that is published here leaves such holds
out, as its files already did. The project keeps them, because the public versions of its name are refused.

## A replica that is cut off

The page now doubts as `keel review` does: without a leader, or behind it. A follower is behind for a moment at each write,
so that counts after 2.5 s. Mirrors' version numbers are not used, since they are not trusted. The states of nodes stay green,
because the replica has just asked for them.

The test pauses the other replicas, and edits the answer in the browser for the case of being behind. With the tests' TCP relays between
the replicas, the restarted one never began to serve. The tester's script cuts real links.

## Search

Opening a stopped namesake first was rejected: the view would change under a person who has just ended its hold.
A bare name or file name that several packages have still opens the first, beside the list of all with their states.

## What a second look found

Reading went only one way, from a snapshot to its builds. A build that is refused for its snapshot's stop was said to have none.
It is now read with the snapshot's name, and with any build numbered 0 that stands for it.

Only revocations and people's holds are read so. `keel review --release` and `--revoke` act on what a review finds of intake's holds.
For a build, the first would then have overruled the build in vain, and the second revoked the whole snapshot.
**Left open:** an advisory that names `1.5-SNAPSHOT` itself refuses the builds through the agent, but a review of a build does not show it.
And `keel review --revoke` then revokes the name, and not the builds' bytes. `keel revoke` of the snapshot does.
