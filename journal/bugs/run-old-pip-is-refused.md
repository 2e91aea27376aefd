# run-old-pip-is-refused

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** pip on Python 3.7, and pip 22.0 under `-I`, were refused with nothing stopped.
- **Cause:** No hook could run in them, and the agent gave such a pip empty listings.
- **Fix:** They wait at a leased list of requirements, and get their listings. See [the
  design](../vetting-what-was-refused.md).
- **Test:** tests/installers/test_python_paths.py, the paths `old_python` and `old_pip`, and
  tests/installers/test_past_the_hooks.py::test_a_pip_without_its_hook_is_judged_by_the_places_that_it_names
- **Cost:** `pip freeze` without a hook prints a comment more. They are still refused if `KEEL_HOME` has a space or no
  leases.
