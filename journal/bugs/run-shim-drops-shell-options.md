# run-shim-drops-shell-options

- **Found by:** an independent tester of the fixes to `keel run`'s launcher
- **How it showed:** After `set -e; export SHELLOPTS`, a failing bash script below `uv run` or another shim went on, and exited 0.
- **Cause:** `bash -p`, which runs the shims, ignores `SHELLOPTS` and `BASHOPTS`, and exports its own options under those names.
- **Fix:** The shims read both from `/proc/self/environ`, and put them back with `env`.
- **Test:** tests/installers/test_as_without_keel.py::test_a_shim_passes_on_the_exported_options_of_bash
- **Cost:** Not measured. While those are exported, a compiler or Python whose path has `=` does not start.
- **Attempt to break it:** an independent tester ran shims with `errexit`, `nounset`, `pipefail`, `xtrace` and `nullglob` exported, with `TMOUT` and `POSIXLY_CORRECT`, and with piped input, and found nothing.
