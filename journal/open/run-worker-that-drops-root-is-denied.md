# run-worker-that-drops-root-is-denied

Without `CAP_SYS_PTRACE`, the kernel hides a process that has changed its user in place, even from that user. The gate cannot read which file it asks for, and denies a hidden Python, Node or JVM all of them.

| Option | Outcome |
|---|---|
| Let it go on, as before | It runs revoked code: [run-gate-misses-hidden-processes](../bugs/run-gate-misses-hidden-processes.md) |
| Open `/proc/PID/mem` before the change | Tried outside the gate. That descriptor still reads afterwards. But the process's `cwd` and `fd` links give EACCES, so no relative path can be judged, and so does the memory of each child that it forks |
| Make it dumpable again, from a preloaded library | Not built. Every process of that user could then read what the worker has kept from root, such as keys |
| Let it go on if the folders that it has read so far are clean | Not built. A worker imports its application after the change |
| Have keel's hook report each import | Not built. It would miss native libraries, a Python under `-I`, Node and the JVM |

So the denial stays, and its message names three ways out. A server that `su`, `gosu` or `setpriv` starts as its user is judged as usual.
