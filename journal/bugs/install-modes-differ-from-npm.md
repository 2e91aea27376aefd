# install-modes-differ-from-npm

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A file of mode 754, and the command that lost a name, became 755.
- **Cause:** The store knew only executable or not, and each command was marked as it arrived.
- **Fix:** The store keeps partial `x` bits, and only the winner of a name is marked ([design](../sequences-of-installs.md#times-and-modes)).
- **Test:** `tests/install/test_unusual_projects.py::test_modes_are_those_that_npm_gives`
- **Cost:** Such tarballs take the slower reader. One that 0.3.0 has stored gives 755 until it is unpacked again.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
