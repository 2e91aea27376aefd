# Handing a program its settings as it starts

## The rule

The gate pauses each program before its own code runs, and can make it start again in the same process. An installer that would be refused only for how it was started goes to a launcher, once, as if `keel run --` stood in front of it.
So do an offline Cargo that would find more in the user's cache, and the script of a Maven whose JVM would be refused. Where no launcher could reach the agent, an installer that has lost keel's variables starts again with just the proxy and the CA. It is then judged like any other start.
A Python that cannot get the hook from the gate's library starts again with the hook on `PYTHONPATH`, and the hook puts that variable back.

## The problem

Four open bugs had one cause, which their entries gave as "the gate cannot change the variables of a program that has started". It could already start a launcher in a paused program's place, but did so only below `env -i`.

## Options

| Option | Outcome |
|---|---|
| Tell from the refusal's text, in the gate | It was there for one refusal. Deleted: the agent now says whether a launcher would help |
| Hand over every installer that has no launcher, as a shell's gate does | Not built. It would cost a launcher for each nested start, such as pip's for a build, and drop the caches that a script has named |
| Refuse the offline Cargo, and let the hand-over mend that | In a sandbox it would stay refused, though it may lack only another platform's crates. So it is a hint, and the start is judged as before if that fails |
| A launcher in a sandbox too | With another PID or network namespace it would start an agent of its own |
| **Only the proxy and the CA in a sandbox** | Chosen. That is what tox passes on, so the gate already vets the user's caches for it |
| Edit a Python's environment in place | The kernel's list cannot grow, and a second `PYTHONPATH` would hide the user's from `.pth` files |
| Answer the open of a module with other code | Python would write that code to its bytecode cache |

A launcher's own child is never handed over again, so a setting that it cannot mend ends in the refusal.

The hook was seen in PyPy 7.3.11, and is tested in a keel without its library. A static Python is told by the kernel's `AT_BASE`, and none was at hand to try.

What is left: [installers](open/run-installer-past-proxy-is-refused.md), [Cargo](open/run-offline-cargo-misses-users-cache.md) and [the hook](open/run-bundle-overrides-ca-without-hook.md).
