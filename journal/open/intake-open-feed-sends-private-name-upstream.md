# intake-open-feed-sends-private-name-upstream

Intake asks the default upstream for a private name that a feed without a login names, to hash the public namesake and to tell it from the team's project.
If that feed is the company's own, the name was no public knowledge.

| Option | Result |
|---|---|
| Take no feed at an internal address for public | Tried. An internal copy of a public feed looks just like the company's own. Six of the first twelve tests about namesakes and copies in `tests/intake/test_whole_advisories.py` failed. |
| Ask only for a name in the upstream's own list | Not built. npm, Cargo, Maven and Go have no list, and a stale one would spare malware. |
| A setting that names the public feeds | Not built. Whoever has not set it for a copy of a public feed would install the copies of malware. |

A leaked name is the lesser harm, so the default stays. A login for the feed ends it, even one that its server ignores.
