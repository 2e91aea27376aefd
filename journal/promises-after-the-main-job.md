# The check of the promises, after the main job

An independent tester ran five plans at 880b36d0, side by side on four cores each, at a load of 20 to 190 on 32 cores. They made 32,424 installs, and no promise was broken.

| Plan | Seed | Faults | Installs | Flags | Planted violations caught |
|---|---|---|---|---|---|
| `tour` | 7305 | 23 | 6,461 | 0 | 77 of 77 |
| `storm` | 7306 | 20 | 3,474 | 0 | 76 of 76 |
| `frozen` | 7307 | 3 | 1,508 | 0 | 76 of 76 |
| `outages` | 7308 | 14 | 4,252 | 0 | 80 of 80 |
| `paths` | 7309 | 16 | 16,729 | 1 | 101 of 101 |

**`paths` counts as failed, since it did not reach one situation.** None of its 1,245 reads of a tag gave the earlier image after a move was saved. So no wrong answer was seen, but the rule for a lagging
mirror's tags went untried. Why was not traced, and the run was not repeated. Its first start, with the same seed, had ended before any load, because a signer's port was taken. The recorder draws ports without claiming them against other runs.

The plans `stops`, `large`, `stores`, `refill` and `rebuilt` were not run. No plan was run on the fixes below, which came later.

## Findings as a user

| Finding | At fe2154ce | Now |
|---|---|---|
| **A wrong tree.** Under `keel run`, a Bun project's script edited a package's file and kept its date, or changed its mode. The edit was sealed into the linked cache, and another project got it | Absent | Fixed in 058e9281. Seven kinds of edit, by the project's script and by a dependency's, reach no other project |
| An outage after a script's install had ended took out all its packages, with exit 4 | The same | [Fixed](bugs/run-outage-takes-out-an-ended-install.md) for installers that are started by name, and tried again with npm and uv. A package that is laid during the outage still goes |
| On Python 3.11.2, as in Debian 12, every sdist went to the installer | | Fixed in eba29f99, and tried again |
| wget retries stopped bytes from a plain server for over two minutes. After curl the refusal is printed, but the exit code is the script's own | | wget's is [fixed](bugs/run-refused-plain-download-is-retried.md) |
| A program that is reading a package writes a revoked release over its files, and reads them at once. That code ran in 7 runs of 8, and did not after a wait of 0.1 s. The gate trusts a folder for 10 ms | 8 of 8 | [Fixed](bugs/run-overwritten-package-is-trusted-briefly.md) |
| `keel check .` exits 1 for the `.pdm-build` folder that pdm-backend leaves | | [Fixed](bugs/check-takes-pdm-build-for-a-package.md) |
| Below the gate, nested folders cannot be made beyond a path of some thousand bytes, where 5,400 work without it | | [Fixed](bugs/run-very-deep-folder-is-denied.md) |
| curl gets upstream's npm listing with a revoked `latest`. npm gets the right one, and the tarball is refused | The same | Open |

An empty cell means that it was not tried there.

## What held

These ran between 8e5cb653 and 880b36d0.

- **Stops under `keel run`.** npm, pnpm 10 and 12, Yarn 1 and 4, Bun, uv and pip exited 3 and ran nothing stopped: in a running program, an existing tree, a second install and a warm cache.
  They met a hold as root, and a digest and a killed agent as an ordinary user. So did Plug'n'Play, the linked layouts, pnpm's global store, `uvx` and `uv run`, for a digest as root and a name as a user. Past the deadline of an outage, each of the first eight installs exited 4.
- **Trees of `keel install`.** They had the real installer's packages and files for a project of about 80 real npm packages with scripts, a workspace, 12 patches under each pnpm, six Python backends and five real sdists.
  The comparison left out installers' notes, `RECORD`, and the contents of shims, bytecode and compiled modules. keel adds its `keel_build` mark, and under pnpm 12 an empty `.pnpm/node_modules`. `npm ls`, `pnpm install` and `uv sync` then agreed.
- **Scripts and builds.** keel ran just the scripts that the installer does, in nine settings under pnpm 10, pnpm 12 and npm 11, and three under npm 12. It obeyed uv's `no-build`. With `UV_OFFLINE` it installs where uv fails.
  A revoked sdist was refused, and a kept wheel was built again after a stop of its backend. A stop during a build or a script gave exit 3. After a script the stopped package can stay in the tree, and an outage during one still ends with exit 0.
- **Kills and full disks.** After each of 30 attempts to kill an install, and 60 installs with 8 KiB to 14 MiB free, the next install gave the right tree.

Not tried: Cargo, Go, Maven, Gradle and Poetry outside the plans, `--isolate`, `--no-gate`, TLS, NFS, ARM64, a suspended machine, and projects of over 100 packages.
