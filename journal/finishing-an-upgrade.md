# A new format begins only when the operator says so

## The problem

Format 5 began once every replica read it, and for a catalog of 0.4.0 at the first election that a new replica won. That election shut the other replicas out, and
either way every machine of the previous release was refused from a moment that nobody had chosen. An independent tester showed it with one stalled leader.

## The rule

A leader writes the format that the catalog states. Only the op `FinishUpgrade` raises it, with the scope `admin`, and only while a majority of the replicas is in touch and reads the new one.
An op that needs the new format says so in one line, `new_feature`, and is refused until then. A merge takes the higher of two formats, before any of the other history's leaves.

## Options

They were compared by reasoning. Nothing was timed.

| Question | Option | Outcome |
|---|---|---|
| What an older catalog is converted to | 6 | A stopped cluster of 0.4.0 has no old programs left. But one of 0.5.0 can still be at format 4, and would be shut out |
| | 5 | Chosen: one rule for all releases |
| How a new cluster starts at 6 | Its catalog is empty | So is that of a cluster of 0.5.0 before its first write, whose old replicas would stop at that write |
| | A key in `node.toml` | 0.5.0 refuses such a file, and replicas could disagree |
| | A field of the first root | Chosen. It is signed, the same on every node, and never changes |
| The number on the local tables and on backups | 6 from the first start | No node could go back, although nothing in it is new |
| | That of the catalog's content | Chosen. It costs one lookup for each version. Until the upgrade is finished 0.5.0 opens the data and the backups, and afterwards it refuses both |
| A new op under an old leader | The leader states its format, and the writer compares | A writer keeps its leader for long, and would go on refusing after the upgrade |
| | The writer explains the old leader's "unknown op" | Chosen |
| Naming the old machines | Names in the census | Mirrors of 0.5.0 have kept only hashes, and those are the machines in question. Any reading token could see them |
| | Looking the hashes up in the access log | Chosen. It takes the scope `audit`, and at most 5 s on each mirror. A machine with no download in the log is counted and not named |

`--beside-upstream` and `keel give-back` were written without a new format, since old clients read their entries rightly. But an intake node of 0.5.0 does not know such a file as ours, so they now wait too.

## What went

The whole token for peers of 0.4.0, the ages of decisions for its commands, a leader that gives way, and intake's second ways of saving for a leader of format 4.
A replica that reads less than format 5 is refused its link. A leader of 0.4.0 cannot be told from one of 0.5.0 by its answer, so commands do not refuse it; `keel status` names it.

## The testers' scripts that mixed releases

Their successors run 0.5.0 beside this release, in tests/migration.

| Script | Successor |
|---|---|
| upgrade-election-shuts-out-remaining-replicas, authority-election-during-upgrade | test_finishing.py, and test_rolling.py |
| authority-new-commands-fail-on-first-release, authority-release-frees-malware-during-upgrade, authority-review-revokes-own-file-during-upgrade, stop-revoke-during-upgrade-spares-copy | test_old_leader.py |
| stop-upgrade-admits-malware, authority-upgrade-takes-upstream-for-namesake, client-mirrors-hide-package-during-upgrade, client-upgrade-forgets-newest-beat, stop-upgrade-by-pip-does-nothing | test_mixed.py |
| upgrade-status-hides-old-release-on-shared-host | test_under_load.py |
