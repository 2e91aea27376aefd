# run-signal-interrupts-paused-call

Below the gate, a paused open, mkdir or rename can fail with EINTR.

The kernel's wait can be interrupted until the gate has received the call. The filter already has `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`, which covers only the time after that.

| Option | Why not |
|---|---|
| Receive sooner | [Tried, with no measurable gain](../the-gates-loop.md#interrupted-calls). It can only narrow the window |
| Pause no mkdir and no rename | The gate learns from them what an installer has laid and where a project has gone. [run-moved-folder-keeps-revoked-install](../bugs/run-moved-folder-keeps-revoked-install.md) would return, and opens would still fail |
| Add `SA_RESTART` to each handler | Python would no longer wake from a blocking call at Ctrl-C |
| Trace every process, and restart the call | No debugger could attach |

Only the first was built.
