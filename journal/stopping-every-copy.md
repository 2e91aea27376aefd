# Stopping every copy

## The problem

The manual says that revocations and advisories stop a file's bytes under every name. Testers found five ways in which a copy still installed. In each, some step that
passes a stop on was left out for one kind of stop.

## The rule

A revocation, a proposal of one and an advisory stop the bytes of their files under every name, whenever those were admitted. An advisory's word spares what is published
here. A person's plain hold and an upstream's removal stop one name, since they say nothing of the bytes: `keel hold sha256:` does that.

## A copy that was spared

A review spares a copy that is published here, and so does a digest that is learnt after its revocation. Both marked the revoked file as sharing its bytes, which no later
command took back. Now a person's revocation does.

Our first version did so whenever it met the mark. The model's test failed: a revocation that was sent again, after its answer was lost, erased a copy that intake had found in
between, and that nobody had been shown. So the file now records the version in which it was spared, as an ended hold, and only a revocation that was decided later reaches it. That needs no new field.
It also tells a spared small jar from one that has no code, which the mark alone does not.

## A proposal

Its hold is passed on to the bytes as an advisory's is, with the file that it came by, and so ends with it. A second, separate hold by digest was the other option. But a release would then have to
know which of a digest's reasons to take back. Where an advisory holds the file too, at first only its hold was passed on, since the proposal may come from a review. That
[left a copy free](bugs/stop-proposal-spares-copy-beside-advisory.md), so a proposal now says whose it is.

## Projects that nobody has asked for

A feed names hundreds of thousands of projects, and the catalog had no digest for any that it did not list. Only upstream knows those, so it has to be asked. Only the last option was built.

| Option | Against |
|---|---|
| Compare at the copy's admission | There is nothing to compare with, until the other name's files are known |
| List each project, as `keel revoke` does | Each would be followed for good. A listing also ties a name to the public registry, so a vendor's later package of that name would lose to the malware's other versions |
| Believe the stated SHA-256 | npm states none, and a false one would stop [someone else's bytes](stopping-bytes-by-a-late-digest.md) |
| **Download the stopped files once, and stop their digests with no entry** | A new operation, and one request for each project and file |

The project's leaf keeps the digests, as it does for a public namesake whose name is taken over, so the holds end with the advisory. Intake makes 5,000 requests at once and then four a second, the
latest stop first. By arithmetic, 200,000 projects then take 14 hours, and 4% of the 5 million requests that npm allows in a month. A file on its disk says which it has asked for. It keeps the digest of
each file, and asks again if the catalog lacks that, as after a restore.

In one run on a busy machine, with 30,000 projects that upstream lacks, it made 5,300 requests in 75 s and then 4.0 a second, and 41 others in all. An advisory that came during that backlog
held its copy 29 s after its name, since saving then waits up to 30 s so as to make few versions.

At first it also took the projects that are followed. Two tests then saw downloads of files whose stated digests the listing already had. Those are now left to the listing, unless a minimum age keeps files out of it.

Files that upstream adds afterwards are [asked for in turn](bugs/stop-unhashed-original-spares-copy.md). Two gaps are left, and that entry has the argument. Upstream is never asked for a name that is published here or reserved, so a public
namesake's bytes stay unknown. And what upstream has deleted cannot be hashed. In each, an npm tarball that names the original is still stopped with it.

## Tarballs that were admitted earlier

Nothing in an entry says which release admitted it. A new field would have to be written to every entry, and each such write goes to every client. So intake reads all of upstream's admitted npm tarballs again, and saves
only wrong manifests, and a mark for each 256th of the catalog. This replaces the pass for format 1, which only raised an alert where a manifest was wrong, and skipped held files.

We expected the new manifest to be enough. But a client keeps a proved entry until a record doubts its digest, and a changed manifest is no doubt. So the leader also writes the digest's leaf of holds, with none in it, which every
release already counts as one. The agent had kept what a file bundles by its digest alone, and now goes by the manifest too.

That pass left out what was imported or published here, since intake's token may change nothing of the company's own, and a manifest also has the dependencies. So a repacked tarball that 0.3.0 had imported outlived its original's stop.

| Option | |
|---|---|
| Intake sends a corrected manifest, and the leader checks that it only names more | The leader's rules would have to read and compare two blobs. Not built |
| The leader opens the archives | Hostile archives would reach the process with the signing key. Not built |
| **Intake only says that the manifest is short** | Chosen. The entry becomes like one that format 1 admitted unread, so every client opens the file itself. A false word costs clients that work, and changes nothing that they install |

The op is new, so this second pass waits for format 6. `keel who` names such a file as one whose contents are not read. `test_a_copy_that_0_3_0_imported_is_stopped_with_the_original` failed without it.

## A false digest

We tried the case that [the earlier entry](stopping-bytes-by-a-late-digest.md#what-is-left) had left: an upstream states the digest of a wheel that is published here only later, and its file is revoked. The publish is then refused for good
(`stop-false-digest-refuses-later-bytes`). Nothing that the catalog has is lost, and nothing stopped installs. It stays open: the fix is to hold each stated digest until its file is downloaded. That takes a download
for each listed file of a large revocation, and the digest of malware that upstream has deleted would never be revoked.
