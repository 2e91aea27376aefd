# The operator's folder is a second source of truth

## The problem

A review of 0.3.0 interrupted changes, ran two at once, and put the folder back from a backup. Withdrawn tokens came
back or never ended, later settings were undone, and `keel up` went by changes that the authority had never seen.
The options below were judged by reading. Nothing was measured.

## A change is recorded whole

- The record is read after the lock is taken, in one function.
- Files and nodes go by the record as the authority has confirmed it.
- Stopping and moving aside replaced nodes is part of ending a change, so `resume` repeats it.
- A new admin token and the old one's withdrawal cannot be one write: if its answer is lost, the operator is locked out.
  Instead of recording a second step, ending any change withdraws every token that its holder has replaced. That also
  mends a folder that 0.3.0 left in this state.

## Which setting is later

| Option | Verdict |
|---|---|
| Compare catalog versions | They jump at a restore. |
| Overwrite only a value that this folder once sent | A limit of 1, then 1,000, the folder's backup, then 1 again: the backup would put 1,000 back. |
| One mark for the last change of any setting | A new change from an old folder would make it vouch for all its settings. |
| A date beside each setting | Chosen. It is a setting itself, so neither format changes. It never goes back within one folder. |

Settings that 0.3.0 saved have no date. Where two of those differ, `resend` keeps the catalog's and names it.
Two copies of a folder on machines with different clocks can be ordered wrongly.

## A change to a list

`add-mirror` or `webhook add` from an old copy of the folder wrote that copy's whole list. In a tester's run it undid
3 of 3 later changes.

| Option | Verdict |
|---|---|
| Refuse while the catalog's list is later | A folder that only survives as its backup could never change a list again. |
| Apply what the change adds and removes to the later list | Chosen. It is done at each sending, so `resume` does it too. |

The folder opens later webhooks with the replicas' keys that it holds. It refuses if they are sealed for other keys,
or if the new name is taken.

A leader of 0.3.0 does not show its settings, so a mirror proves them, at that leader's version or later.

**Left open:** if no mirror does within 10 s, the folder's list is written as before. Two copies that
change a list in the same moment can still overwrite each other. An old copy cannot remove a mirror or withdraw a token that
it never knew. One that has no webhooks does not seal later ones for a new key, and one that has missed a new key seals a first webhook for the old.

## Dropping a store

`set-stores` asked only that one address stay, so two quick changes left a store that had nothing yet.

| Option | Against |
|---|---|
| Drop one only while `keel status` says "up to date" | It never says so with a dead store, which is the one to replace. Nor before a cluster's first start |
| The command compares the buckets | The operator's machine may not reach them, and a listing has millions of objects |
| **Note the stores that were added later, and ask the leader only if no other stays** | One more file in the folder |

The leader calls a store filled once it has audited it and copied what it lacked. What only another store's outage prevents does not
count, or a store that is lost for good could never be dropped. Adding is never refused, so there is always a way back.
That let an outage of seconds give up every file. The leader now counts those blobs, and dropping the store that is down then takes `--give-up-files`.

That still trusted the folder. An older copy, or a first store of three that had been down, left 10 of 10 later files unavailable.
Now the replicas are always asked. The leader must confirm a store that stays if the change drops one that works, or one that the folder
does not know. Asking that for every drop was rejected by reading: a store that refuses writes and lacks files keeps all others from
counting as filled, and could then never be replaced. With all replicas down, or on 0.3.0, only the folder was then asked, and 4 of 4 unsafe changes in a test passed.
A drop now takes a leader, and the stores of 0.3.0 are known by their names. It cannot say that a store is filled, so no working store is dropped before the upgrade.

With all replicas down, an older folder could still leave out a store that it never knew. That looks like a first `set-stores`, and mirrors do not know the stores.

| Option | Against |
|---|---|
| A replica refuses to start with none of its earlier stores | The mistake becomes an outage of revocations |
| Always require the replicas | They may never have run, or be unable to start with the present stores |
| **Require a majority, unless `--replicas-down` is given. Local replicas run from the folder's own `node.toml` files, so those are asked instead** | One more option. With it, or by copying out an old `node.toml` by hand, stores can still be left out. The files stay in their buckets |

An older copy of the folder could also add a mirror at a listed mirror's address, since only names were compared. That is now rejected.

Two smaller leads were true: a replica that moved to port 443 kept a unit that could not bind it, and the alarms of nodes whose names are
only figures were taken for one. `cluster.json` no longer keeps a withdrawn token, since every change rewrites it.

## What the folder cannot know

An interrupted change may have been saved and undone since, or never saved. The folder looks the same either way.

| Option | Against |
|---|---|
| Drop it whenever the catalog's list is later | The folder would forget a node that the catalog has, and its own earlier attempt can have raised the date |
| **Drop it only if merging would alter the later list** | An unsaved change must be started again after another copy's change |

Nor does the folder know which tokens are valid, since a restore revives some and a later copy issues others. So a withdrawal ends with
asking the leader. Making that part of the stored change would survive an interruption, but from a backup it would end the name's later tokens.
A leader of 0.3.0 lists no tokens, so from an older folder `token withdraw` missed a later token of that name. A mirror's proof now stands in, also for
judging an interrupted change. Left open: with no mirror either, only the folder's tokens are withdrawn, since refusing would leave a stolen one valid. And 0.3.0's own command dates no change.
`token list` [asks the leader too](what-an-older-copy-may-decide.md#the-operators-folder).
