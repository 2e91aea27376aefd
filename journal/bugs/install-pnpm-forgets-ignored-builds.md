# install-pnpm-forgets-ignored-builds

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After a second install, pnpm 10 had no ignored build to approve.
- **Cause:** keel rewrote `.modules.yaml`, and kept the package without running pnpm.
- **Fix:** pnpm adds packages with scripts on every run, and notes them itself ([design](../what-may-stay-in-a-tree.md#scripts)).
- **Test:** `tests/install/test_existing_modules.py::test_pnpm_still_knows_the_builds_that_it_has_ignored`
- **Cost:** Scripts run again on every install; not measured.
- **Attempt to break it:** An independent tester read the change and its test, and tried no other input.
