# run-left-out-package-refuses-usual-options
- **Found by:** a trial as a new user would make it, on real projects.
- **How it showed:** a revoked package for Windows refused `uv sync --dev`, `--package` and `--all-packages` on Linux. A revoked development
  dependency refused `uv run --no-sync` and `pnpm start`.
- **Cause:** keel could not work out what those take, and took it for all of the lockfile.
- **Fix:** they start. The agent refuses a stopped file that they do ask for, which gives exit 3, and what they leave is judged. See [the
  design](../judging-what-is-left.md).
- **Test:** tests/installers/test_bystanders.py::test_a_stopped_package_in_a_group_refuses_only_what_installs_that_group and
  test_a_stopped_development_dependency_refuses_no_command_that_does_without
- **Cost:** such a command that does need the package is refused later than before.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
