# time-restored-vm-installs-revoked-below-long-run

- **Found by:** an independent tester
- **How it showed:** In a VM that was restored with its memory, with no mirror in reach, a shell below an old `keel run` installed and ran a revoked wheel.
- **Cause:** All that the gate saw below a launcher shared that launcher's signed time, however old.
- **Fix:** Only an installer shares one, with what it starts. Each other installer that starts, each archive and each package that a script has laid needs its own.
- **Test:** tests/installers/test_outages.py::test_below_a_long_command_each_install_needs_a_mirrors_answer
- **Cost:** A round trip for each of those.
