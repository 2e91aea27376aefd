# run-other-install-lifts-inherited-refusal

- **Found by:** reading the fix of run-late-launcher-lifts-inherited-refusal; a test then showed it
- **How it showed:** The agent was replaced while `keel run` was paused, and another install ran. The first pip then installed a stranger's higher version, although a page of links had been down.
- **Cause:** The new agent knew of no running installer, so the other install ended every refusal.
- **Fix:** A command whose notes were taken over keeps its refusals while it runs, unless that address is asked again.
- **Cost:** After an agent's restart, later installers of that same command meet those refusals too.
- **Test:** tests/intake/test_late_launcher.py::test_nor_does_another_install_while_it_is_paused
- **Attempt to break:** None yet.
