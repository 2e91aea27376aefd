# Where `keel install` differed from its installer

An independent tester compared 39 made-up projects for each installer. I reproduced each lead with a small project, under npm 10.9, 11.17 and 12.2, pnpm 10.34, 11.29 and 12.31, and uv 0.14,
and read pnpm 10's and 11's source. `make setup` now installs npm 10 and pnpm 11 too. The choice each time was between imitating and handing over.
What is common and has a short rule is imitated. What is rare, or differs between versions, goes to the installer.

## pnpm

| Case | What pnpm does | Now |
|---|---|---|
| A member without an importer | All three hoist it and run its scripts. 10 and 11 add it to the lockfile, even when frozen | Imitated, but the lockfile is not written |
| The same, with only peers | 12 accepts it, and keel refused | Handed over |
| A workspace with no registry packages | 11 and 12 hoist the members | Imitated |
| Two members with one name | 11 hoists the first, 10 and 12 the last | Imitated |
| A command whose file is missing | 11 and 12 write the shim, with an interpreter by its suffix. 11 has another `NODE_PATH` if the folder is missing too | Imitated |
| A package that needs its own name | 10 and 11 link the other inside it, and 12 does not | Imitated. Handed over with scripts, a bundle or commands |
| A member outside a range, or renamed | 11 and 12 refuse, but 11 accepts a new name under `workspace:*` | Handed over. A refusal of keel's own would have been wrong for 11 |
| `publishConfig.directory`, `linkDirectory` | 11 and 12 refuse a changed `linkDirectory`. 11 links commands of a folder that is yet to be built | Handed over from 11 on. Under 10 only its own note differed |
| `publishConfig.executableFiles` | No difference in any version, for a member or a registry's package. In 10 and 11 only `pack` reads it | Unchanged: not reproduced |

The seeded comparison now has pnpm 11, and a second kind of project with these members and packages. It found that pnpm 12 makes empty `.bin` folders, and the renamed member above.
It also showed pnpm 11 hoisting another version on its next run. pnpm 11 does the same in its own tree once `.pnpm-workspace-state` is deleted, as 10 always does.

## npm

- **`legacy-peer-deps`, set after locking.** npm 10 goes by the lockfile's flags and installs the peers. 11.17 and 12 leave them out, as keel did. Before 11.17, a lockfile whose flags differ goes to npm.
- **`gypfile: false`.** I expected npm to honour it. But `npm ci` reads the lockfile, which lacks the field, and all three ran node-gyp (12 if the package is allowed). The exception is deleted, and these go to npm.
- **`npm_command`.** keel completes a tree with `npm install --no-save`, since `npm ci` would delete it. npm sets the variable itself, and has no setting for it. A `--script-shell` that sets it would have to be an executable file of keel's,
  would displace the user's, and is passed on to nested npms. Not built. A project whose own scripts name the variable goes to `npm ci`. A dependency's script, or a file that a script starts, still sees `install`.

## The settings that were called harmless

For uv, 31 settings and variables of the list that could bear on an install were each set to a value that should have shown, and `uv sync --frozen` was run. Most act only on resolving. These did not:

- `audit.malware-check`. The table was also merged whole, so a project's `ignore` would have hidden the user's `malware-check`.
- `dependency-groups`, in which a group's `requires-python` narrows the choice of Python. keel saw that only where `uv.lock` states it too, and otherwise exited 0. My first test locked it, and so passed without the fix.
- `python-preference = "only-managed"` and `UV_MANAGED_PYTHON`, beside an existing `.venv`. `only-system` is treated alike, by reading.
- `UV_NO_SOURCES`, which uv rejects as an option beside `--frozen`. It changes no tree, and stays.

pnpm's list was only read, against its source and changelog. `blockExoticSubdeps` is on by default from 11, and is held against the lockfile unless `trustLockfile` is set.
keel sets that when it has pnpm complete a tree, so it installed what pnpm refuses. A lockfile in which a package needs one from git or an address now goes to pnpm whole.
npm's and pip's lists were only read, and I found nothing.

uv finds its project from a subfolder. keel now hands that to uv, unless a project of any language lies nearer.

## Two tests that seemed to ask less than at 666948e4

- `test_pnpm_builds`: a built folder whose `package.json` alone was replaced had been laid again under `--ignore-scripts`, and is now refused. That folder cannot be told from a build that rewrites the file,
  which must not be lost (`install-self-rewriting-build-is-undone`). The edit passes in neither. The old test is back for a folder in which another file is replaced too.
- `test_js_builds`: pnpm 10's `remove` of another package had succeeded, and is now refused. It fetches every package that its store lacks, and the store no longer keeps stopped ones. The test still asks that no script runs, by name and by path.
  It now also asks that the removal works once the stopped package is updated.
