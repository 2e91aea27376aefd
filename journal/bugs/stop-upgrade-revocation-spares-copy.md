# stop-upgrade-revocation-spares-copy

- **Found by:** an independent tester of the operator's tools
- **How it showed:** During the changelog's upgrade, the new `keel revoke` of a listed npm version exited 0, and the same bytes under another name went on installing. Only an alert said so.
- **Cause:** The machines came before intake. Intake of 0.3.0 refuses [the weaker token](../where-a-whole-token-goes.md), so the preview could not learn the digest. A leader of 0.3.0 spares a copy whose digest comes late.
- **Fix:** Intake is upgraded first, and serves the commands of both releases. Showing the old intake the whole token again would reopen a leak. Holding such copies by a migration would undo the decisions of those who have dismissed the alert.
- **Test:** `tests/migration/test_new_intake.py::test_either_command_is_shown_a_copy_once_intake_is_upgraded`. The upgrade under load follows the new order.
- **Cost:** None known. Until the leader is upgraded, a revocation with `--yes` has no preview, and still only raises the alert, as in 0.3.0.
- **Attempt to break it:** An independent tester followed the new order with one replica. At a terminal, the commands of both releases showed and stopped the copy under a leader of 0.3.0. With `--yes` under that leader the copy still installed after the whole upgrade, as the cost says, and `keel review` gave the command that stops it. Beside the new intake, a machine and a mirror of 0.3.0 fetched new npm, Python and Maven packages, and ran npm, `keel install`, `check`, `publish`, `hold`, `revoke --all-versions`, `review --dismiss` and `status --strict` without a fault. Cargo and Go were not tried.
