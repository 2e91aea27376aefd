# run-edited-cache-is-trusted

Code that somebody has edited inside `KEEL_HOME/run/caches` can run.

**Narrowed** by [run-restored-tool-runs-edited-files](../bugs/run-restored-tool-runs-edited-files.md) and [run-edited-cache-reaches-projects](../bugs/run-edited-cache-reaches-projects.md).
The expected failure in tests/known_bugs/test_run_js.py shows the first row. The next three are by reading.

| Still open | Why those fixes do not extend to it |
|---|---|
| A tool of `npx` or `uvx`, or an environment of `uv run --with`, that is edited where it lies | A tool may write to its own files. It would then be refused at every other start |
| A restored tool whose tree has an install script, whose dates were not kept, or that the gate meets before any launcher | What that script or the tool has changed cannot be told from an edit |
| A command that installs with uv and runs the package at once | uv's cache is compared at the command's end, which then exits 3 |
| An edited file under `--no-gate` | Nothing says which copies an installer takes, so every command would have to look at every cached file |
