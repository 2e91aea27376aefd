# policy-right-after-upgrade-spares-old-advisories

An independent tester found it. A policy that was applied just after `finish-upgrade` came before intake had saved any severity, so old advisories got the grace of new ones.

Intake now saves them as soon as the format allows, and says in its status whether it has. `keel policy apply` and its dry run wait for that. Going by a record's own date would have left the dry run empty.

Test: `tests/migration/test_policy.py`, which no longer sets `grace = 0`, and whose feed is down by then.
