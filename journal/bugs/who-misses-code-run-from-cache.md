# who-misses-code-run-from-cache

An independent tester found it. With a warm cache, `npx`, `uv run --with`, `go install`, an unlocked or failing Cargo build and a failing `npm ci` were missing from a `complete` answer.

A report had only what was served, what lay in a tree at the end, and a successful command's lockfile. Now it also has each package that the gate clears for a command with an installer, if that lies in keel's caches, is built from a cache, or has just been laid.
Where the gate clears a whole cache in one batch, for want of a lockfile, those packages are reported as unsure, and the row says so.

Tests: `test_a_tool_that_runs_from_a_cache_is_reported` and the two after it, in `tests/installers/test_reports.py`.
