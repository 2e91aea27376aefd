# run-wrapper-script-inherits-the-verdict

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** A `bin/npm` or `bin/pnpm` that changes folder and starts the real one installed a revoked package
  with exit 0.
- **Cause:** The real installer was taken for vetted, although the wrapper's folder and arguments had been judged.
- **Fix:** A plan names its program, and a native installer behind a script must have the vetted folder, arguments and
  caches ([design](../what-is-handed-on.md)).
- **Test:** tests/installers/test_handed_on.py::test_the_installer_behind_a_wrapper_is_judged_where_it_installs
- **Cost:** An installer on Node behind a wrapper, such as a version manager's, is vetted twice.
- **Attempt to break it:** An independent tester ran valid installs by npm, pnpm, Yarn 1, Bun and uv behind wrappers that add
  an option. Two failed, both with uv: [run-wrapped-uv-refuses-piped-list](run-wrapped-uv-refuses-piped-list.md), and a
  wrapper that adds `--quiet`, which is still refused because uv then does not name its environment.
