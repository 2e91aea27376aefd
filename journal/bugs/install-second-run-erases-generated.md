# install-second-run-erases-generated

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A second run erased a generated client, and never made it again.
- **Cause:** Its folder went as a stray, while its package stayed as built.
- **Fix:** Scripts run again, on a fresh tree ([design](../what-may-stay-in-a-tree.md#scripts)).
- **Test:** `tests/install/test_existing_modules.py::test_what_a_script_generates_is_there_after_every_run`
- **Cost:** Scripts run again on every install; not measured.
- **Attempt to break it:** An independent tester ran a project with scripts twice under npm 11 and 12 and pnpm 10 and 12, and listed what was replaced: the packages with scripts, and under pnpm some others, such as those with commands.
