# run-local-label-passes-environment
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** pip and uv exited 0 in an environment with a revoked `1.0+cu122`, whose metadata says `1.0`.
- **Cause:** `keel check` asked which listed versions an installed one may be, and `keel run` did not.
- **Fix:** `keel run` asks the same, before and afterwards. As for `keel check`, that holds where the catalog does not list the stated version itself.
  See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_python_leftovers.py::test_an_installed_wheel_is_judged_by_a_label_that_only_its_file_name_has
- **Cost:** a question to a mirror for installed versions that the catalog does not list; not measured.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
