# Install scripts without a second install

With default options, `keel install` of [real projects](twelve-real-projects.md) took 1.5 times as long as npm, and 5 to 20 times as long as pnpm. keel laid the tree, left out the packages with scripts,
and had the installer add those under `keel run`.

**The rule.** keel lays every package, and then runs the scripts that the installer would run, with its variables and in its order, below one gate. The installer's own code runs them where it can
be called alone, as npm's can. Otherwise a seeded comparison with the real installer is the judge. What the comparison does not settle goes to the installer, over the tree that keel has laid.

## The result

The goals were 0.6 of the installer's time, and never more than 0.2 s over it. npm meets both. pnpm misses the first. Warm, it misses the second by under 0.1 s, and cold on one project by 0.3 s.

These are medians of three alternating runs, with four cores, TLS, 30 ms and trees in tmpfs, on a machine that others were using. The first four are of 13742fd7.
The last three were held out, and are of 91d71c6b. Each tree was the installer's. [The manual](../docs/performance.md#with-default-options) has the standard timing.

| Seconds, cold and warm | The installer | `keel install` | Share | Over its own tree: pnpm, keel |
|---|---|---|---|---|
| `furo`, npm | 4.53, 2.45 | 0.61, 0.08 | 0.13, 0.03 | |
| `airflow-login-npm`, npm | 14.2, 9.88 | 3.33, 1.02 | 0.23, 0.10 | |
| `airflow-login`, pnpm | 1.76, 0.42 | 2.25, 0.68 | 1.27, 1.63 | 0.06, 0.48 |
| `sqlmesh`, pnpm | 3.33, 0.80 | 3.14, 1.08 | 0.94, 1.34 | 0.10, 1.00 |
| `pydata-theme`, npm | 7.19, 5.10 | 0.63, 0.10 | 0.09, 0.02 | |
| `firebase-tools`, npm | 9.58, 6.96 | 2.60, 0.92 | 0.27, 0.13 | |
| `airflow-ui`, pnpm | 2.43, 0.54 | 2.31, 0.78 | 0.95, 1.47 | 0.07, 0.68 |

They include that period's gains in unpacking and in the gate. With a load of 168 on 32 cores, `airflow-ui` took 10.5 and 8.6 s, and pnpm 6.9 and 2.0 s. The cause was not traced.

## Where the time goes

Single runs of `airflow-login` under pnpm 12, on a busy machine. Each row adds one change to the row above it, so only large steps count.

| Seconds | Cold | Warm | Over its own tree |
|---|---|---|---|
| pnpm by itself | 1.7-2.0 | 0.40-0.51 | 0.06 |
| Before: pnpm adds two packages under `keel run` | 8.96 | 6.02 | 5.64 |
| keel runs the scripts | 5.3 | 3.65 | 3.64 |
| Reading the tree resolves each folder once, and is no longer quadratic | 3.26 | 0.81 | 0.91 |
| Untouched packages are not read again, and the gate starts while the tree is laid | 2.17 | 0.58 | 0.59 |

The first step gained less than expected, because 2.3 s went to judging the tree after the scripts. Timed alone:

| Change | Before | After |
|---|---|---|
| Reading the tree of `airflow-login` | 0.81 s | 0.08-0.11 s |
| Passing over packages that no script has touched | 0.12 s, and 0.30 s for `sqlmesh` | 0.087 s, and 0.17 s |
| Guessing from the lockfile's text that scripts will run | The gate starts after 0.22-0.37 s | After 0.05 s |
| Loading the last step's code while the tree is laid | 0.065 s after the scripts | None |

A warm install, and its floor. The floor is an estimate: 0.05 s for the command, 0.2 s for laying this tree, and the scripts started by hand.

| Seconds | Now | Floor |
|---|---|---|
| Starting, planning, the verdict and writing files | 0.27 | 0.25 |
| Waiting for the scripts, each of which starts Node | 0.12-0.15 | 0.12 |
| Recording the builds | 0.02 | 0 |
| Judging what the scripts have left | 0.085 | 0 |

**The goal of 0.6 of pnpm's warm time, 0.25 s here, is below this floor.** A warm pnpm runs no script, since it keeps what each has changed. keel promises that scripts run again on a fresh tree.
Cold, laying takes 1.1 s and the scripts 0.5 to 0.9 s. In one trace the first shell below a new gate waited for 0.6 s.

## Options

| Option | Outcome |
|---|---|
| `npm rebuild` or `pnpm rebuild` | Scripts would see another command, and each reads the whole tree again. Not timed |
| npm's own libraries, in one Node process | Chosen. Its order, variables and `allowScripts` are npm's own code. |
| The same for pnpm | pnpm 12 is one native program. keel has its own runner, written from pnpm's source and compared with pnpm 10, 11 and 12 in `tests/install/test_js_scripts.py` |
| Starting a script as soon as its packages are laid | Not done. A script would run before the verdict on the whole tree, and a refusal could no longer leave the tree as it was |
| Keeping what scripts have changed, as pnpm does | Not done. It is the only way below the floor, and what it keeps has no digest |

These no longer start the installer: pnpm's `minimumReleaseAge`, its plain patches, about twenty settings that do not change the tree, the note that keeps `pnpm start` from installing,
a `binding.gyp`, and the project's own `preinstall`. That one runs first, and keel plans again after it.

The seeded scripts never started an installer, and so missed a fault. After a `postinstall` of `pnpm run build`, the tree named keel's store, and the user's own pnpm would have started afresh.
A test of what real projects do after an install found it. A tree that a script installs in another folder still names that store, as after any `keel run -- pnpm install`.

CI found another: pnpm 10 and 11 turn their global virtual store off there. The tests of that now set `CI` both ways.

## Where the installer lays the tree

| Single runs, seconds | By itself | Before | After |
|---|---|---|---|
| Bun: cold, warm, over its own tree | 0.62, 0.12, 0.02 | 5.08, 2.00, 0.41 | 2.38, 0.68, 0.40 |
| pnpm with `nodeLinker: hoisted` | 1.82, 0.45, 0.06 | 4.32, 1.48, 1.11 | 4.12, 1.21, 0.36 |

Both are `airflow-login`. Bun's gain includes a faster gate, and was not split. The agent now starts before the project is read. keel used to tell pnpm to prune on every run,
which alone made an install with nothing to do take 0.45 s in place of 0.06 s. It now does so only after a different install.

## What still stands in the way

- Under pnpm, a project with scripts lays those packages and runs their scripts again on every install, where pnpm does nothing.
- Bun, Yarn and pnpm's hoisted layout have no layout of keel's, and miss the goal of 0.2 s over the installer's time. Yarn was not timed.
- pnpm's experimental lockfile 13 and `trustPolicy` still go to pnpm. Its reader of that lockfile has about 7,000 lines, and changes with each release.
- Scripts see `npm_command` as `install` if npm must add a package from git, a URL or a local archive, or is behind a version manager.
