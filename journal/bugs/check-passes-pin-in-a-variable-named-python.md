# check-passes-pin-in-a-variable-named-python

- **Found by:** an independent tester
- **How it showed:** `keel check` exited 0 for a `setup.py` with `IPYTHON = "ipython==1.0"`, which was revoked.
- **Cause:** `written_pins.program` passes over each text whose name has "python", which is meant for `python_requires`. `_HOLES` blanks all between braces.
- **Fix:** None yet. It is [open](../open/check-passes-pin-in-a-variable-named-python.md).
- **Test:** tests/known_bugs/test_remainders_installs.py::test_check_finds_a_revoked_pin_whatever_its_variable_is_called, which is expected to fail
