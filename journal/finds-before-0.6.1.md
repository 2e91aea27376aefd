# Independent testers before 0.6.1

Testers who had written none of the code tried the real programs. All were models. [`bugs/`](bugs/) has a note on each find, and the README lists those that are open.
The classes are: **A**, data is lost or stopped code runs; **B**, another wrong answer; **C**, a crash, hang or outage; **D**, valid work is refused or a message misleads.

## The first pass

| Found | A | B | C | D |
|---|---|---|---|---|
| In 0.6.0 | 9 | 11 | 6 | 1 |
| Of those, open | 0 | 1 | 0 | 1 |
| In trying the fixes | 13 | 12 | 15 | 4 |
| Of those, open or fixed in part | 3 | 2 | 3 | 1 |

Three testers took 0.6.0: the record of requests under faults; Maven, Gradle, Poetry, PDM and containers; and backups, restores and upgrades. Six more then tried the fixes, for up to half an hour each.
More than half of what those six found had come with the fixes. Most of that was in new machinery: the undoing of an install, notes of downloads in an outage, the check for room, the readers of ranges and licences, and merging settings one by one.
The fixes of their finds have had no tester yet, but for a part of those on pruning and merging.

One regression of class A was narrowed and not undone: [an archive that is cut short](open/run-reshaped-archive-download-runs-revoked.md). Undoing it means decrypting and holding other sites' downloads by their URL's ending again, which gave wrong bytes for ranges and broke wget.

What the fixes cost in speed has not been measured. Each install now waits for a mirror to confirm its report, and a shell's reads of its own files ask the agent: one run of 1,000 took 7.4 s, against 0.07 s.

## The check of the promises

It is incomplete. It ran on 0.6.0, on a machine with a load of 190 on 32 cores, where the recorder itself starved. No record shows wrong bytes, a late install or served revoked bytes.

| Plan | Seed | Result |
|---|---|---|
| `outages` | 8417 | Passed |
| `storm` | 8417 | One failed install, while the machine's npm was being replaced |
| `frozen` | 8418 | 15 s without a leader after the links healed. Whether the product or the starved relay caused that is not settled |
| `large` | 8417 | Broke on [a starved revocation](bugs/authority-large-revocation-starves-on-busy-cores.md) |
| `changes` | 8417 | Broke after seven faults, mostly on bugs that have been fixed since, and on timeouts |
| `changes`, with most fixes | 8476 | No flag about deleting or restoring, two about `keel who` and four about exit codes. The judge missed one planted violation. The code changed during the run |
| `stops`, `paths` | 8417 | Ended early. Nearly all flags come from the starved mock upstream and gaps in the probes |
| `rebuilt`, `tour`, `refill`, `stores` | | Not run |

The tester's own recorder, with TLS, joined mirrors, power cuts and replacements, had no flag in 21 faults, 132 writes and 1,142 installs.

## Checks that were outgrown

| Script | Why | Its successor, and who checked it |
|---|---|---|
| `load-paused-agent-hangs-install`, `load-slow-link-refuses-valid-installs` | Their environment has a pip that nobody lists, which now exits 5 | The same with an environment without pip. The tester of the installs found both as strict, and they pass |
| `report-check-false-alarms` | Its plain project pins a release that neither the catalog nor an upstream has, which now exits 1 | The same with `--allow-unknown-files`. A reviewer found it as strict, and it passes |

## Tests that were changed

The testers of each part, and one reviewer, read the tests that the fixes had changed. They found most as strict, or rightly changed with the behaviour. These were not:

| Test | What it lacked | Now |
|---|---|---|
| `test_a_cached_wheel_that_no_lockfile_names_counts_as_its_download` | Any exit code passed | It has the codes and the message |
| The successor of the test of an unlisted pip | A published pip with other code | It has a test of its own |
| `test_the_settings_in_an_archive_hold_for_its_packages` | Upstream's list of names hid whether the settings counted | Upstream has no list |
| `test_the_log_has_one_timeout_for_replicas_and_mirrors` | It was given more time, after failing by 0.08 s on the overloaded machine | It is as it was |
| The team's case in `test_unpacked_layers.py` | It starts no container | Still so. The tester saw the behaviour hold on Docker |
| The successor of the trial restore's test | It does not fetch from the original afterwards | Still so |

`test_without_scripts_what_a_local_package_needs_is_judged` now expects a refusal for an editable package that pip built with the revoked one at hand, since keel cannot tell what a build by pip has used. That costs such a project one install with scripts.
