# run-offline-run-blames-replaced-release

- **Found by:** an independent tester
- **How it showed:** After a project had moved off a revoked version, a program that failed under `uv run --offline` lost its exit code to a 3.
- **Cause:** A package that a stop had taken out of the cache counted as missed if only its name appeared.
- **Fix:** Where a lockfile has that name, the version must match too. Only an installer's own variable makes it offline.
- **Cost:** Not measured.
- **Test:** tests/installers/test_eviction.py::test_an_offline_program_keeps_its_exit_code_once_its_project_is_repaired
- **Attempt to break:** An independent tester tried it, and it held.
