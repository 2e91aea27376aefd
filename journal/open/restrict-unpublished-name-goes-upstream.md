# restrict-unpublished-name-goes-upstream

[Narrowed](../bugs/restrict-unpublished-name-goes-upstream.md) to a restricted prefix that has no package of its own yet. That cannot be told from a prefix of public names, so only reserving it keeps its names from upstream.
