# run-worker-that-drops-root-is-denied

Without `CAP_SYS_PTRACE`, the kernel hides a process that has changed its user in place, even from that user. The gate cannot read which file it asks for, and denies a hidden Python, Node or JVM all of them.

| Option | Outcome |
|---|---|
| Let it go on, as before | It runs revoked code: [run-gate-misses-hidden-processes](../bugs/run-gate-misses-hidden-processes.md) |
| Open `/proc/PID/mem` before the change | Tried outside the gate. That descriptor still reads afterwards. But the process's `cwd` and `fd` links give EACCES, so no relative path can be judged, and so does the memory of each child that it forks |
| Make it dumpable again, from a preloaded library | Not built. Every process of that user could then read what the worker has kept from root, such as keys |
| Let it go on if the folders that it has read so far are clean | Not built. A worker imports its application after the change |
| Have the preloaded library tell the gate each path before it opens it | Not built. glibc's own opens, as for `dlopen` and the resolver, would have to pass unjudged, so a stopped native module would load |
| Let it go on once its whole environment is judged clean | Not built. It can change its import path or open an archive unseen, so a refusal would become a leak |
| Have the library start a thread there, which opens each paused name for the gate and hands over the descriptor | Not built, and the only option that neither leaks nor exposes memory. It needs the paused call's arguments from the loop, and a new thread after each fork. Python 3.12 then warns at every fork |
| Have keel's hook report each import | Not built. It would miss native libraries, a Python under `-I`, Node and the JVM |

Since [programs apply verdicts themselves](../verdicts-in-shared-memory.md), such a process still reads what the table already clears. For every paused call the denial stays, and its message names three ways out. A server that `su`, `gosu` or `setpriv` starts as its user is judged as usual.
