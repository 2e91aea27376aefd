# run-hook-breaks-own-venv-module
- **Found by:** an independent tester of the fixes to `keel run` and `keel setup`
- **How it showed:** Under keel, `Session.run` in a project's own `venv.py` failed with an AttributeError.
- **Cause:** The hook of [run-venv-seeds-revoked-wheel](run-venv-seeds-revoked-wheel.md) took any of its modules with a `Session` for virtualenv's.
- **Fix:** It goes by the module's name.
- **Test:** tests/installers/test_python_seeds.py::test_a_projects_own_module_named_venv_is_left_alone
- **Cost:** None.
- **Attempt to break it:** It held for `Session`. An independent tester found [the same mistake for two other names](run-hook-breaks-own-venv-builder.md). Its tests fail with the source change reverted, and passed three times on busy cores.
