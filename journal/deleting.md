# Deleting

## The problem

Nothing could be deleted. Revoking was the only way to free a disk, and a revocation follows bytes: revoking two old builds also revoked later ones that shared a file with them.

## The rule

It was written before the code.

1. **A deletion changes the state of a name, and never of bytes.** The entry stays for good, with its name, digest and holds. It leaves listings, and fetching it gives exit 5. Stops mark it as they mark any file, and an installed copy is judged as if nothing had been deleted. One that records no digest [can no longer be compared](bugs/check-passes-other-code-of-deleted-version.md), and so is unknown.
2. **Bytes are destroyed only by a second write of the leader's**, once the deletion is older than `keep-deleted` (a week), and only if no other entry needs them. Until that write they are replicated, repaired and backed up like any others, and `keel delete --undo` brings the file back. No node erases by its own clock.
3. **A deleted name takes only its own bytes**, before or after that write, and a version whose files are all deleted takes no new file. The project stays its owner's. An upstream's file stays listed, and is admitted again only with the same digest.
4. **The leader decides what is spared as it saves**, and not when the command looked: a manifest that an index still has, a version that has gained a file, and for `prune` what a tag points to or upstream has removed. A layer goes with the last image that has it.
5. **In a merge, data wins.** A deletion stands unless the other history has published, admitted or restored that file without knowing of it.
6. It needs the scope `delete`, within the token's prefixes, and beyond the second person's limit another token. It is in the log, and needs format 6.

## Where a deletion is stored

| Option | Outcome |
|---|---|
| A new field of `Entry` | msgspec writes every field of an array-like struct, and cannot leave one unset. 0.5.0 refuses an entry with an unknown field, so every entry of format 5 would have become unreadable to it. |
| The existing `dropped` flag | A dropped entry has no digest and concerns no question, so no stop would reach installed copies. |
| A mark in the version's `Release` leaf | Twice the leaves, and whether bytes are needed could no longer be read from the entry alone, as counts and backups do. |
| A state `DELETED`, and the times in the field that held `dropped` | Chosen. Everything that tests for `ALLOWED` leaves it out by itself, and everything that asks "was it admitted" keeps it. |

An upstream's copy goes back to `SEEN` with the same record, and not to `DELETED`. Every installer's route already knows how to have a seen file admitted. The price is `Entry.was_admitted`,
in each place that took a seen file's digest for changeable.

For installed copies the one verdict is asked with `as_installed(leaves)`. A first idea was to leave the gate alone, since it acts only on stops. That missed two things: the stop of a
package that a deleted one bundles is found through the carrier's entry, and the agent erased all its caches whenever a served file became unlisted.

A freed file keeps its manifest. It holds the SHA-512 by which a lockfile of npm is tied to the file, and what the file bundles.

## Erasing

The collector alone would have been safe, but it takes about four hours: a receipt promises to keep bytes for 2,000 entries. Someone with a full disk cannot wait for that.
So replicas erase a freed file at once, and two rules keep a receipt true. The leader frees nothing that a publish under way has. A later publish names the last version that freed anything,
and a replica answers only when it has erased up to there. Looking up each published digest instead would have slowed every import.

A paused leader can still send a store its delete after the same bytes have come back. So replicas keep a returned file on their disks for a day after it was freed, and the audit repairs the store from there.

Layers were at first freed as a side effect of their last manifest. That work can be put off to a later version, where no check against publishes is made. Each layer now has its own step.

## Choosing

A project of 150,000 versions has to be sorted, which cannot be cut into slices on the leader's loop. So a process of its own reads the catalog, for `keel list` too.
Dates are whole seconds, and a script publishes several versions in one, so the log breaks ties. Nothing leads from an image to its tags, so the leader reads the log's lines since the choice.

## Urgent revocations

[The figures](../docs/performance.md#writes) are from a busy machine, and no idle one was measured. A deletion is an ordinary long write, so an urgent one waits for the version that is under way.
In the first run a version took up to 2,000 files' worth of steps, and freeing came to 0.99 s. After it, both got at most 0.05 s of planning in a version. The second run has that limit, but also
another load and a disk, so it does not show what the limit gains. The cause of its 1.50 s was not traced. Nobody waits for a deletion, so its 0.4 ms a version was left as it is.

## The tests

`tests/deleting/test_model.py` compares with a twin catalog that gets every write but the deletions, so it needs no model of stops. 500 further seeds passed. Each of nine rules was then taken out in turn. Eight failed
the model at once. The ninth, that a layer waits for a later deletion in another history, needed a test of its own.
One assertion was wrong: a layer that both histories store can rightly go in their merge, if each has deleted the other's last image.

The mirrors' new route was first given the path of gateways' reports, and took those over without a word: every download through a gateway then waited. Only a gateway's test showed it.

## What an independent tester found

`keel prune` destroyed the only copy of a file whose bytes upstream had replaced under the same name. "What upstream no longer has" had been read from the holds for removals,
and a changed file gets an alert and no hold. Now upstream is asked about every copy that would go, as it already was for images, and only a yes lets it go. That also ends the dependence on when intake last looked.
A change that intake sees during the week admits the kept bytes again.

A signature that is tied to its image only by a tag was spared for ever, and took one of the places of `--keep`. It takes none now, and goes at the prune after its image's.
