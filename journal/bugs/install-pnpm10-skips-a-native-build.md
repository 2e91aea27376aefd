# install-pnpm10-skips-a-native-build

- **Found by:** an independent tester.
- **How it showed:** Under pnpm 10 a package with a `binding.gyp` and `"gypfile": false`, or an empty `install` script, was left unbuilt.
- **Cause:** keel heeded `gypfile` under every pnpm, and took an empty script for one.
- **Fix:** `gypfile` counts from pnpm 11 on, and an empty script never does, as in pnpm's source.
- **Test:** tests/install/test_pnpm_settings.py::test_a_binding_gyp_is_built_where_pnpm_builds_it
- **Cost:** None.
