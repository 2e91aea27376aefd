# authority-hold-undoes-later-release

- **Found by:** an independent tester of the core
- **How it showed:** A hold that waited for a slow upstream held again what was released meanwhile.
- **Cause:** Its second write was dated anew.
- **Fix:** A command is dated once. See [Dating a command](../dating-a-command.md).
- **Test:** `tests/stops/test_dating.py::test_a_hold_that_waits_for_an_upstream_undoes_no_release`
- **Cost:** None known.
