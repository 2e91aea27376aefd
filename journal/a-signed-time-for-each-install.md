# A signed time for each install

This reverses a choice in [one answer for each install](one-answer-for-each-install.md).

## The problem

There, a mirror's or a third party's unsigned date could be an install's answer, so that warm machines kept installing where nobody could tell the time.
That trusts a mirror with something. A restored virtual machine, both of whose clocks have stood still, installed a revoked file from a mirror that replayed old answers.

We had called that unfixable, since the machine cannot tell such a mirror from an honest one that has lost the replicas and the signers, and "P5 has that one
install". It does not: P5 allows refusals for freshness, and P3 says to refuse instead of guessing. About 70% of installs are on fresh machines, which were refused in that position all along.

## Options

| | |
|---|---|
| Detect the restore | Linux gives user space no counter of restores on most machines |
| Ignore dates, and change nothing else | The review's patch. Every install with a listening agent would download first and then ask the time in a second round trip |
| **Ignore dates, and send a nonce with the install's first request** | No further round trip. A question waits for a nonce that is already on its way |
| Let clients ask replicas or signers directly when no mirror answers | Not built. It would keep `KEEL_SOURCES` working with every mirror down, but 40,000 machines would turn to five replicas just when things are bad |
| Delete the dates | Machines with `trust-clock` are documented to work without signers. Their owner vouches for the clock, so there a date still counts, as a second defence |

While writing this we found that a signed time alone was not enough. A client keeps the lower of two bounds unless the *earliest* stamp shows the old one to be too low.
So one stolen key that tells an early time would have kept a restored machine's old bound in force. An answer now counts only if the head is fresh by that answer's own time too.

## Cost

With signers, which `keel up` and `keel deploy` provide, an outage of the replicas still leaves 85 s of installs. Without them installs stop at once.
With every mirror out of reach, third-party sources no longer help during those 85 s.

## Tests that were replaced

| In `test_restored_machines.py` | Now |
|---|---|
| A third party's date is an answer if it agrees | The same five cases with `trust-clock`, and a sixth without it, which is refused |
| A cut-off mirror that restarted does not take its beat for new | The same with `trust-clock`. Without it, the install that prepares the case is refused |
| A cut-off mirror tells a restored machine how old its beat is | Both with and without |

The tests' clusters have no signers unless they ask, to save processes. Those that install while the replicas are down now have `keel up`'s default, and
assert what they did: `test_installs_outlive_the_authority_until_the_beat_expires`, `test_a_failure_says_so_if_the_catalog_could_not_be_confirmed`.
`test_a_clock_that_is_put_right_in_an_outage_stops_no_install` had none on purpose, and has one now: without, that install is refused.
So has `test_an_index_is_pushed_behind_a_mirror_that_is_cut_off`.

One test that failed was right: `keel hold` of a snapshot was refused behind a mirror that could not tell the time. Looking up what a stop means releases nothing, and now needs no answer.
