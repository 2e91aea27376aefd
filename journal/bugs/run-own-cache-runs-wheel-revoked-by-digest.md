# run-own-cache-runs-wheel-revoked-by-digest

- **Found by:** an independent tester
- **How it showed:** `uv run --cache-dir` made an environment with a vendored wheel whose digest was revoked, and ran it.
- **Cause:** The wheel's digest was noted on the installed copy only when the command ended.
- **Fix:** Each `.dist-info` without a digest is looked up among the remembered wheels whenever it is judged.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_uv_runs_no_wheel_with_a_stopped_digest_from_a_cache_of_its_own
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
