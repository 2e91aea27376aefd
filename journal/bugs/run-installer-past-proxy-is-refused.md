# run-installer-past-proxy-is-refused

- **How it showed:** Below `keel run`, even an offline uv below `env -i` was killed, and six tests had been moved to the gate alone, which users cannot call.
- **Cause:** Nothing could give a paused process its variables back.
- **Fix:** The gate starts a launcher in its place, [as it does in a shell](../shells-below-the-gate.md). Maven's and Gradle's scripts are handed over before they read their options. [Some cases are still open](../open/run-installer-past-proxy-is-refused.md).
- **Tests:** test_lost_variables.py, test_not_refused.py, test_bystanders.py, test_jvm_settings.py and cargo/test_unusual_work.py use `keel run` again, as at 666948e4.
  One exit code differs: uv now gives its own 1 for a dependency whose listing lacks the stopped release, as it does by name. The tests of the refusal keep their assertions, below `unshare -rm`.
