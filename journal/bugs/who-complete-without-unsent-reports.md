# who-complete-without-unsent-reports

A review of the specifications found it. A report was sent after its command had ended, so a CI machine that ended with its job could be missing from a `complete` answer.

A command now ends only once a mirror has confirmed the report, or after half a second. That costs each install one round trip to its mirror, and under `keel run` the reading of what it has noted.
What is left is a machine that downloads nothing, whose mirror does not take the report, and that never comes back. No node has heard what it installed, so no answer can say so.

Test: `test_a_machine_that_ends_with_its_command_is_on_record` in `tests/incident/test_who_installed.py`.
- **Status:** Only narrowed. [Still open](../open/who-complete-without-unsent-reports.md): a machine whose report no mirror has taken.
