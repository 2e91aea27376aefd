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
- **Attempt to break it:** An independent tester ran installs, downloads and builds with pips 20.3 to 23.0 on Pythons 2.7 to
  3.9, and named a revoked wheel in nine ways. Three got through:
  [run-old-pip-misses-leased-list](run-old-pip-misses-leased-list.md). Without its hook, a pip that reads requirements from a
  pipe is still refused, and one with nothing to install exits 0.
