# run-signal-interrupts-paused-call

Below the gate, a paused open, mkdir, rename or `access` can fail with EINTR.

**[Narrowed](../restarting-paused-calls.md)** to the calls that no library can wrap: those of a static program, and on ARM64 those that glibc makes for itself, as in `dlopen`.
A handler that was installed by `sysv_signal` or a raw system call, or after 16 others without `SA_RESTART`, has no stand-in either.
The program also needs a handler without `SA_RESTART`, which Go, Rust's libraries and the JVM do not install.

The kernel fails the call before the gate has heard of it, so the gate cannot know. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers only the time after that.

| Option | Why not |
|---|---|
| Receive sooner | [Tried, with no measurable gain](../the-gates-loop.md#interrupted-calls). It can only narrow the window |
| Add `SA_RESTART` to each handler | Python would no longer wake from a blocking call at Ctrl-C |
| Trace every process, and restart the call | No debugger could attach |
| Wrap `dlopen` | glibc finds the caller by its return address, so the wrapper would change which `RUNPATH` counts |
