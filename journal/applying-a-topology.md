# Applying a changed topology

## The problem

A cluster from `keel deploy` could never gain an intake node: only `keel up` added one, and it knew no `--offline`. Its upstreams, feeds and reserved names could be changed only by hand in `node.toml`.

## What the file decides

A topology file goes out of date whenever `keel admin` changes the cluster. These were compared by reasoning.

| Option | Outcome |
|---|---|
| The cluster becomes what the file says | An old file would remove a mirror that was added later, bring back one that was removed as stolen, and drop a reserved prefix that was added by hand |
| The same, after a question | Each run would ask, so scripts would pass `--yes` and lose the same things |
| The file only adds | Intake could not be removed, nor a feed |
| Only what has changed in the file since it was last applied | Chosen. It needs the names that the last file had, which a folder of 0.5.0 yields from its record. What stays although the file differs is named |

All members change in one write, with at most one new root. With one write for each, an interruption would leave a cluster that neither file describes.
Taking out every mirror at once is refused: the new ones do not run yet, so all installs would fail.
`keel admin add-mirror` and its three siblings now use that one method.

A node's role, URL and region do not change under its name. The lists in the catalog are merged by name, so a change from an older copy of the folder would be lost in silence.

## Two things that had to follow

Mirrors took the intake nodes from `node.toml`, so adding one meant restarting all of them. They now read the catalog's list.
A removed intake node's key stayed in the catalog, where clients trust it for what upstream lacks. The leader now voids it with the list.
