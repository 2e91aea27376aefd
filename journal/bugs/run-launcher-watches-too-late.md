# run-launcher-watches-too-late

- **Found by:** reading the launcher, for why three of its tests could race
- **How it showed:** If the launcher stalled just after its command had started, Ctrl-C reached the command twice, and killing the launcher left the command running.
- **Cause:** The idle process that tells a job's signals from the launcher's own, and that ends the command with it, was forked after the command.
- **Fix:** It is forked first. The command's process is held, with its signals blocked, until that one knows it and every earlier signal has been passed on. A held process whose launcher has gone runs nothing.
- **Cost:** One more exchange with the gate's process, and a fork in place of `posix_spawn` for a nested command. Not measured.
- **Test:** tests/gate/test_slow_launcher.py
- **Attempt to break:** An independent tester sent about 300 signals to starting launchers, outermost, nested and without the gate, and tried closed streams and commands that cannot run. Nothing hung or was left running.
