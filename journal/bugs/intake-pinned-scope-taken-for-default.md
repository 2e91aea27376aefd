# intake-pinned-scope-taken-for-default
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** a scope that was pinned on npm's command line or in pnpm-workspace.yaml got the stranger's package in 4 of 4
  installs.
- **Cause:** whether an index was pinned was guessed from the text before its address.
- **Fix:** that guess is deleted, and all indexes are treated alike. See [the design](../vouching-for-namesakes.md).
- **Test:** tests/intake/test_other_indexes.py::test_a_scope_that_is_pinned_to_a_registry_gets_no_public_package
- **Cost:** An index that is no upstream must be up for a machine's first install of each project.
- **Attempt to break it:** an independent tester installed through a proxy, a redirecting index and an empty default, and saw no namesake. But valid installs were refused: [through a proxy](intake-python-proxy-gives-404.md), [after a redirect](intake-redirecting-index-is-refused.md) and [at a default index](intake-default-index-must-have-the-name.md). All three are fixed.
