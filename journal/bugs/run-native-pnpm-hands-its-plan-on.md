# run-native-pnpm-hands-its-plan-on

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** pnpm 10 below a script of pnpm 12 installed a revoked package with exit 0.
- **Cause:** Only the preloaded script took the plan out of the environment, and the native pnpm has none.
- **Fix:** A plan counts only for the program that it names ([design](../what-is-handed-on.md)).
- **Test:** tests/installers/test_handed_on.py::test_a_pnpm_on_node_does_not_take_the_plan_of_the_native_one
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change.
