# who-misses-build-requirement-and-ungated-tool

- **Found by:** an independent tester
- **How it showed:** A cached build requirement ran in `keel install`, and a complete answer lacked that machine. So it did for `npm exec` and `uv run --with` without the gate.
- **Cause:** `packages_of` reports only the trees, and not the environments of builds. Only the gate's questions tell what a command has taken.
- **Fix:** `keel install` reports the requirements of the builds that it puts in place. Those of a build that fails, and a tool that runs from a cache without a gate, are [open](../open/who-misses-build-requirement-and-ungated-tool.md).
- **Test:** tests/installers/test_reported_machines.py::test_a_machine_that_has_built_with_a_cached_package_is_named. For the tool, tests/known_bugs/test_remainders_reports.py is expected to fail
