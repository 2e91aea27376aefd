# Making uv's and pip's environments without them

## The problem

`keel install` has to leave the `.venv` that `uv sync --frozen` or `pip install -r` would, so that the
installer then finds nothing to do. Unpacking wheels is the small part. The rest is what the two do
differently, and what changes from one of their releases to the next.

## Who makes the empty environment

| Option | Cost | Why not, or why |
|---|---|---|
| Our own templates | None | uv writes ten activation scripts, and they change. The source of 0.12 adds `_virtualenv.py`, and 0.14 does not |
| Run `uv venv` in every install | 36 ms, or 126 ms with its cache empty | Half of uv's own warm install. It would also be in place before the verdict, since its scripts hold the path |
| Run it once, in a scratch folder, and keep the result | One small file read. Cold, it runs during the download | Chosen |

The skeleton is made with a marked path and prompt, and is keyed by the inodes and change times of uv and
of Python. `python -m venv` is used in the same way, for pip and where there is no uv. A path with
quotes in it would need each shell's escaping, so that install goes to the installer.

Finding Python takes no process if it is the one that runs keel, and one process for each other binary,
once. A version manager's shim is asked each time, because its answer depends on the folder. uv itself
is asked if it has installed Pythons of its own, which it ranks by rules that we did not want to copy.
Python is asked with `-I -S`, so that no `.pth` file of an installed package runs.

## What reading the source did not tell

We read pip 26.3 and uv 0.12, and compared with pip 26.3 and uv 0.14. The comparison corrected these:

- uv 0.12 writes `REQUESTED` for every package. 0.14 writes it for the project's direct dependencies
  alone, and adds or removes it in packages that stay. We follow 0.14. A group that names the project's own
  extra does not make that extra's packages direct, which we first guessed wrong.
- We expected scripts to name `python3` in an environment that existed before. They name `python`.
- uv looks for `python` before `python3` only if no version is asked for.
- uv keeps a wheel's empty folders (PyYAML 6.0.2 has one), and pip does not.
- pip imports no codec while it installs, so it skips bytecode for a source in Big5 (joblib has one).
- pip keeps both rows of `RECORD` if a wheel ships a `.pyc` that it compiles again.
- Uninstalling, pip prunes empty folders everywhere but leaves `.opt-1.pyc`. uv does the opposite.
- An installed package is known by its version and the tags in `WHEEL`. Playwright's differ from those in its file's
  name, so it was installed again on every run. Now a release without an sdist is given the benefit of the doubt.

Where two wheels have one file, pip's order decides: dependencies first, and then by name, backwards. We follow
that, apart from cycles. uv's result is a race, and we take the last name.

## What is left to the installer

Settings and the keys of `uv.lock` are checked against lists of those that are known to be harmless, so a
new one costs speed and not a wrong tree. Whether requirements are closed shows only in the wheels' `METADATA`,
so that fallback comes after the download. At first a dependency could also be met by what was installed. That
was dropped, since the install would have relied on a package that it had not judged.

Two differences were known then, and have been mended since. pip takes `1.0+local` for `==1.0`, and avoids a release's yanked files
if it has others ([below](#yanks-and-local-versions)). And a kill between removing an old `.dist-info` and removing its files left
those files, which no later run knew of ([what may stay in a tree](what-may-stay-in-a-tree.md)).

## Speed

Timings are of the benchmark's 155 wheels (27,000 files, 10,000 of them Python), on a shared machine.

| Step | Before | After | How |
|---|---|---|---|
| Staging, all under one lock | 0.22-0.26 s of CPU | 0.05-0.06 s | `RECORD` passes through as whole lines, and not through `csv` |
| Planning a real lockfile of 202 packages | 36-44 ms | 5-7 ms | The plan is kept, by the lockfile's hash, the options and the platform |
| Imports | 10 ms for `packaging` | None | Markers, tags and plain versions are our own, tested against it on random inputs |

The benchmark's lockfile is for one platform and plans in 5 ms, so it would not have shown the need to keep plans.
Keeping each wheel's finished `RECORD` in the store was not built: opening and checking it would cost about what is left to save.
What remains of a warm install is mostly the store's check for edits, at 0.47 s of CPU.

Bytecode is compiled as wheels arrive, by one process of the environment's Python for each core, and is
attached to the wheel in the store. It stays valid because the store keeps its files' times, and it can move because Python
corrects a module's file name as it imports. Hash-based bytecode would not need the times, but makes every import read the source.
Cold, the compiler is the limit: it takes 27 s of CPU, and its four processes were busy from 0.7 s to the end. Raising
malloc's thresholds in them saved a quarter of their page faults and no time (2.2-2.6 s against 2.3-2.4 s for a twelfth of the files).

Three alternating rounds of `bench compare install --against pip`, on the same shared machine, gave these seconds:

| | pip | `keel install` | Share |
|---|---|---|---|
| Cold | 55.8 (40.4-66.6) | 10.2 (6.4-11.6) | 0.17 (0.16-0.18) |
| Warm | 44.9 (39.1-49.4) | 0.62 (0.56-0.74) | 0.01 |

## Real projects

`python -m bench.python_trees PROJECT OPTIONS` compares contents, modes and links, and then checks that neither a second
`keel install` nor the installer changes anything. Only manifests and lockfiles were taken, and nothing was built, so the
projects themselves were left out on both sides. Bytecode is compared by its code, or for another Python than the benchmark's by its header.

| Project | Installer and options | Python | Wheels | Paths | Differences |
|---|---|---|---|---|---|
| Flask | uv, all groups and extras | 3.11 | 75 | 13,415 | 0 |
| Click | uv, all groups | 3.11 | 69 | 13,325 | 0 |
| Jinja | uv, `--no-dev`, all extras | 3.11 | 28 | 8,785 | 0 |
| Werkzeug | uv, `--group docs` | 3.11 | 60 | 12,981 | 0 |
| Typer | uv, `.python-version` | 3.10 | 64 | 20,675 | 0 |
| Uvicorn | uv, all extras | 3.11 | 84 | 21,538 | 0 |
| cattrs | uv, all groups and extras, `--python` | 3.13 | 71 | 6,747 | 0 |
| FastMCP | uv, a workspace, `.python-version` | 3.12 | 151 | 17,379 | 0 |
| openai-agents | uv, all extras | 3.11 | 188 | 43,811 | 0 |
| Warehouse | pip with hashes, `main.txt` | 3.11 | 184 | 22,036 | 0 |
| Warehouse | pip with hashes, `docs-dev.txt` | 3.11 | 31 | 18,215 | 0 |
| Warehouse | pip with hashes, `lint.txt` | 3.12 | 56 | 4,763 | 0 |
| Read the Docs | pip without hashes, `docs.txt` | 3.13 | 59 | 10,099 | 0 |
| Flask | pip, the `pylock.toml` that uv exports | 3.11 | 75 | 15,861 | 0 |

Left out: Pydantic and the MCP SDK have git dependencies, FastAPI's template needs Python 3.14, and Read the Docs'
`pip.txt` has a release without a wheel. ARM64, and Pythons that uv has installed, were not tried.

## Again, with spare folders

At 32efa4c, the cold tree and both warm ones had no difference, and the installer then had nothing to do. That was with uv for
Click, Jinja, Werkzeug, Typer, Uvicorn, cattrs and FastMCP, and with pip for Warehouse's `lint.txt`, Read the Docs and Flask's
`pylock.toml`. The options were those above.

We also took Flask through 15 steps, once with keel and once with the installer: `--no-dev` and back, an older lockfile and back,
a deletion, an edit, Python 3.11.2 to 3.11.7 to 3.12 under the `.venv`, and a move. With uv all 15 environments were the same.
With pip 13 were, and in two pip left an empty `share/man` that we prune. pip itself gets an environment whose Python has become
another minor version. Under a umask of 002, `venv` gives activation scripts their templates' mode, and we give them the umask's.

Two faults showed on the way:

- What a Python says of itself was kept by its real file, but with the path that had started it. If that was a `.venv/bin/python`,
  no new environment could be made with that Python once the `.venv` was deleted. Tests had used only the Python that runs keel,
  which is never asked.
- Every pip install from spares went to pip, since a `TypeError` of our own passed for an odd project (fixed in e1ed531). The
  result was right and slow, so only a comparison that counts a fallback as a fault could see it. An earlier run of Flask had fallen
  back for no known reason. It may have been this; it has not happened since.

## Yanks and local versions

pip ranks a pin's files by hash, then by not being yanked, then by version, where `1.0+cpu` meets `==1.0` and beats `1.0`. A release's
own leaves show neither a single yanked file nor another release. For typer's 81 pins, with the pages cached, three runs each on
a shared machine:

| Option | Proof bytes | CPU seconds |
|---|---|---|
| The releases' leaves alone, which is wrong | 0.3 MB | 0.02 to 0.03 |
| All the projects' leaves, still without single yanks | 6.8 to 11.6 MB | 0.18 to 0.25 |
| The releases' leaves, and upstream's pages read whole | 0.7 to 1.0 MB | 0.94 to 1.19 |
| **The same, reading only the items that name the release or have a `+`** | 0.7 MB | 0.23 to 0.25 |

We had guessed that the pages would be the cheap way, and they were so only after the last step. A project's leaves are still fetched
if it has no page, or a `+` in a file's name. A warm pip install now asks the mirror, where the saved facts were enough.
