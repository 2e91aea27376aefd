# Bytecode that is made once

## The problem

With `--compile-bytecode`, uv compiles every source in every new environment: 7 to 13 s for 155 wheels on four cores, where the wheels alone take 0.2 s warm. The goal was 0.15 of uv's time.
keel already compiled on all cores beside the download, and kept the result in the store. But a warm install of fastmcp's 112 wheels still took 0.52 s, or 0.26 of uv's time.

## On the machine

| Milliseconds of that install, in single traces | Before | After | Change |
|---|---|---|---|
| Until the command asks the agent | 85 | 17 | The option no longer loads click |
| In `finish`, on one core | 142 | 10 | A wheel's bytecode is staged as the wheel is laid. It is one file in the store, where each module had its own, which was read twice |
| Writing what is left, and dating the sources | 92 | 64 | |
| The whole command | 524 | 337 | |

Three runs of `compare install --against uv --compile --tls` at 8eb13b23, on a separate machine with trees in tmpfs:

| 155 wheels | uv, s | keel, s | Share | keel's CPU, s |
|---|---|---|---|---|
| Cold | 9.1 (8.7-12.0) | 8.7 (8.2-11.0) | 0.95 (0.92-0.96) | 32 |
| Warm | 9.5 (6.9-13.3) | 0.88 (0.84-1.28) | 0.10 (0.09-0.13) | |

So the goal holds warm, and not cold. A cold install is at its floor: `compile()` takes about 28 s of CPU, which is 7 s on four cores, and uv calls the same function.

## For the cluster: not built

Only bytecode that arrives ready can lower that. By these figures a cold install would then take at most the wheels' 1.4 s and the warm 0.9 s, and the download of about 35% more bytes: 0.2 to 0.3 of uv's time.
An earlier prototype reached 0.09 for 222 wheels.

It needs all of the following, and a part would widen what is trusted for nothing:

- A leaf for each wheel and each Python's magic number, signed by the authority, whose state follows its source's in every stop, hold and restore. Clients of 0.5.0 must pass over it.
- A maker with each Python version. Python does not promise the same bytes on every run, so replicas cannot rely on making it again to check it, and a wrong file runs in place of its source unnoticed.
- An operator's switch, since the lockfile's hash no longer covers the code that runs.

Keeping `KEEL_HOME` between jobs gives the warm figure with none of this.
