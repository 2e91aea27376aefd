# run-hook-breaks-own-venv-builder

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** Under keel, `EnvBuilder.create` or `_bootstrap` in a project's own `venv.py` failed.
- **Cause:** The hook took any module with `EnvBuilder` or `bootstrap` for the standard library's.
- **Fix:** The class must have the documented `ensure_directories`, and ensurepip goes by its name.
- **Test:** `tests/installers/test_python_seeds.py::test_so_is_one_that_shares_a_name_with_the_standard_librarys`
- **Cost:** None known.
- **Attempt to break it:** Held. An independent tester ran the other tests of seeded environments, which pass, and otherwise only read the change: the hook sees no module but `venv`, `ensurepip` and virtualenv's session. Its test fails with the source change reverted, and passed three times on busy cores.
