# run-other-install-lifts-unknown-installers-refusal

- **Found by:** following the lead that an agent's restart can end a command's refusals. That one [was already fixed](run-other-install-lifts-inherited-refusal.md), and its tests pass. This is its kind without a restart.
- **How it showed:** A program with pip inside it asked a team's page of links, which was down. Another install started meanwhile. The program then installed a stranger's package of that name from the public index.
- **Cause:** Each installer's start ended all refusals unless an installer that keel knows was running, so that a build's daemon would not keep them.
- **Fix:** A command keeps its refusals while a program of it that has asked an index is running, unless that is a known installer, which counts as before, or a JVM.
- **Test:** tests/intake/test_late_launcher.py::test_nor_does_it_for_a_program_that_has_pip_inside_it
