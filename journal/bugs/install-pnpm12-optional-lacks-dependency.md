# install-pnpm12-optional-lacks-dependency

- **Found by:** an independent tester of `keel install`
- **How it showed:** An optional package could not load, since a dependency for another Node or system was left out.
- **Cause:** keel skipped by the lockfile's `optional`, as pnpm 10 does. pnpm 12 skips only over an optional edge.
- **Fix:** From pnpm 11 on, such an install goes to pnpm. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_js_rules.py::test_what_an_optional_package_must_have_is_installed_as_by_pnpm`
- **Cost:** Those installs take pnpm's time.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
