# run-piped-refusal-is-only-a-reset

- **Found by:** an independent tester.
- **How it showed:** In a `keel setup` shell, a revoked script for `| sh` gave no reason, and wget tried 20 times.
- **Cause:** The proxy only reset the connection.
- **Fix:** It answers 403 with no text, and writes the reason on the caller's standard error.
- **Test:** tests/installers/test_other_traffic.py::test_a_shell_of_keel_setup_says_why_a_piped_script_is_refused
- **Cost:** None known.
