# intake-open-feed-sends-private-name-upstream

- **Found by:** an independent tester
- **How it showed:** A feed without a login named a published or reserved name, and intake asked the default upstream for it, although the feed was the company's own.
- **Cause:** A feed without a login was taken for public. Intake asks in order to stop the public namesake's copies, and to compare it with a named upstream's project.
- **Fix:** Upstream hears of a private name only if a feed that is declared public names it, or if upstream's own list of names has it. OSV's bucket counts as declared, and `--public-feed` declares any other.
- **Test:** `tests/intake/test_stopped_names.py`. `test_upstream_hears_no_more_of_a_name_that_has_become_private` is back as it was at 666948e4.

| Option | Result |
|---|---|
| Take no feed at an internal address for public | Tried earlier. An internal copy of a public feed looks just like the company's own |
| Only the declaration | Whoever has not declared a copy of a public feed loses the hashing of namesakes, also on PyPI, where that needs no secret |
| Only upstream's list | npm, Cargo, Maven and Go have none |
| **Both** | Chosen. Where neither decides, an alert names the option. A named upstream's project is then held and not spared, since the refusal can be undone and a leak cannot |

At first that also went for a named upstream with no login and no `upstream-names`. Two earlier checks then failed: on npm, the team's own package was held for a stranger's namesake, with nothing set wrongly but the new option.
The default upstream already hears of such a name whenever an installer asks for it at the public registry's address, and the manual promises secrecy only with `--upstream-names`. So those names are still asked for where there is no list.
