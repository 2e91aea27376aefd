# run-sources-drop-optional-dependency
- **Found by:** an independent tester of the fixes to the agent's proxy.
- **How it showed:** while only `sources` delivered bytes, pnpm 10 left out a valid optional dependency and exited 0. pnpm 12 failed.
- **Cause:** the fix of run-sources-switch-trust-policy-off refused each request for the full form, which pnpm also wants for every optional dependency.
- **Fix:** it is refused only if pnpm's arguments, variables or files speak of a trust policy, or of a hook or plugin that could set one.
- **Test:** tests/intake/test_sources_without_pages.py::test_a_pnpm_without_a_trust_policy_gets_its_optional_dependency_from_a_source
- **Cost:** those files are read once for each connection that asks for the full form; not measured. With a trust policy, pnpm 10 still leaves such a dependency out.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
