# run-pip-option-hides-install
- **Found by:** an independent tester of the clients.
- **How it showed:** `pip --default-timeout 100 install ...` was not vetted at all.
- **Cause:** an option that keel did not know to take a value made `100` the command.
- **Fix:** a word after an unknown option is its value if a known command follows. pip's abbreviations count too, so `--cache DIR` is taken out like
  `--cache-dir`. See [the design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_python_leftovers.py::test_the_value_of_an_option_is_not_taken_for_pips_command
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
