# run-shim-drops-scope-registry

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** npm lost `npm_config_@scope:registry`, and installed a public namesake.
- **Cause:** dash, which ran the shims, drops variables whose names no shell could set.
- **Fix:** They run in bash where there is one.
- **Test:** tests/installers/test_as_without_keel.py::test_a_shim_passes_on_variables_whose_names_no_shell_could_set
- **Cost:** A machine without `/bin/bash` still depends on its `sh`.
- **Attempt to break it:** An independent tester installed with a scope's registry in a variable, by npm, pnpm, Yarn 1 and
  Bun. All ended as without keel.
  Another passed exported functions, `BASH_ENV`, `CDPATH` and `SHELLOPTS` through a shim, and found run-shim-drops-shell-options. With an `LC_ALL` that the machine lacks, bash also prints a warning at each shim, which is not mended.
