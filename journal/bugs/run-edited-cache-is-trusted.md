# run-edited-cache-is-trusted

- **Found by:** a review of the manual's caveats
- **How it showed:** Code that was edited inside `KEEL_HOME/run/caches` ran: in a tool of `npx`, `uvx` or `uv run --with`, in a `uv run` that installed it first, and under `--no-gate`.
- **Cause:** A tool may write to its own files, so a difference could not be a reason to refuse it. uv's cache was compared only at a command's end. Without the gate, nothing said which copies were used.
- **Fix:** A difference need refuse nothing. Before a tool starts, one with a file that is younger than its installer's last note is discarded, and the installer lays it again. What uv has just laid is compared before its first use.
  Without the gate, every cached file's date is looked at before each command.
- **Wrong guess:** Discarding every changed tool takes the files from under one that is running and has written a log there. So a running one goes only if a file of its archives has changed, or one that Node would load in a package's place.
- **Cost:** One `lstat` for each file of the ecosystem's cached tools, at each start of `npx`, `uvx`, `uv run` and their like: [about 30 ms for 5,000](../unknown-origin.md#cost). A tool that writes to its own folder is laid again each time, from the cache.
- **Test:** tests/installers/test_edited_tools.py
