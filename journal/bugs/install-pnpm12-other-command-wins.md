# install-pnpm12-other-command-wins

- **Found by:** an independent tester of `keel install`
- **How it showed:** Of two packages with a command of one name, keel linked another's than pnpm 12.
- **Cause:** pnpm 10's order was used for every version.
- **Fix:** Under pnpm 12 the first name wins, unless a package owns the command, as npm does `npx`. See [the design](../what-installers-keep.md).
- **Test:** `tests/install/test_js_rules.py::test_a_command_of_several_packages_is_the_one_that_pnpm_links`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
