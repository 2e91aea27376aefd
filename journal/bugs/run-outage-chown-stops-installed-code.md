# run-outage-chown-stops-installed-code

- **Found by:** an independent tester
- **How it showed:** In an outage, `chown -R` or `chmod -R` made every installed package refuse.
- **Cause:** A package counted as new by its ctime.
- **Fix:** A ctime from while such a program was running does not count, and the package's birth and mtime do. See [the gate's third answer](../the-gates-third-answer.md).
- **Test:** tests/installers/test_not_known.py::test_an_outage_leaves_what_a_script_has_used_renamed_back_or_given_other_modes
- **Cost:** A thread for each such program, while it runs.
- **Status:** Only narrowed. [Still open](../open/run-outage-chown-stops-installed-code.md): a program's own `chmod` still makes packages seem new. The fix also brought [a new bug](run-outage-chown-hides-copied-code.md).
