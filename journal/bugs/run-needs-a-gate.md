# run-needs-a-gate

- **How it showed:** In gVisor and on RHEL 8, every `keel run` exited 3, and each script had to add `--no-gate`, which gave up the gate on other machines too.
- **Fix:** With `optional-gate = true` in `client.toml`, a command runs as under `--no-gate` just where the kernel gives no gate. It says so, and its project is judged at the end.
- **Why it is off:** Stopped code that is already on such a machine can run. That must be the operator's choice, so the README keeps its line.
- **Test:** tests/gate/test_launching.py::test_an_operator_can_let_a_machine_that_has_no_gate_go_on
- **Status:** Only narrowed. [Still open](../open/run-needs-a-gate.md): by default such a machine is refused.
