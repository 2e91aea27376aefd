# authority-trial-restore-uses-original-mirrors

- **Found by:** an independent tester
- **How it showed:** A trial restore at other addresses listed the original's mirrors, and filled from them what its backup lacked.
- **Cause:** The catalog's list of mirrors overrides `node.toml`, and a restore kept it.
- **Fix:** A restore whose replicas and mirrors share no address with the backup's cluster takes its members from `node.toml`, and drops the moves and the joined mirrors. It does that after the merge, so it loses no stop. That holds for a copy with no fixed mirror too. If a replica of the backup's cluster still serves, the copy posts only to webhooks that are added to it. Otherwise they stay, since a real move would lose them: see [what is open](authority-cut-off-trial-posts-to-webhooks.md).
- **Cost:** After a real move of all nodes, joined mirrors must join again. Such a restore waits up to 20 s for the old replicas.
- **Test:** `tests/cluster/test_separate_restores.py`
- **Attempt to break:** An independent tester tried it with fixed mirrors, and it held. None yet for the rest. An independent tester moved a cluster while the old one still ran, and its webhook stayed silent with no warning in the status. With the old replica stopped first, it posted.
