# The scripts of packages that are installed already

## The problem

A command that may repair a lockfile goes ahead, because the agent and the vetted caches have no stopped file to give it.
That leaves out a package that is in the tree, with a script that has not run yet. Running it needs no download.

About 190 commands of npm 11 and 12, pnpm 10 and 12, Yarn 1 and 4 and Bun, picked from their own lists, were run over such a tree
after a revocation. These ran the script:

- `rebuild NAME` of npm and pnpm, and `bun pm trust`;
- once the project allows the script: pnpm's plain `install`, pnpm 12's `add`, `update` and `remove` of another package, and
  Bun's `install`, `add`, `update`, `remove` and `patch`. Bun's `remove` and `patch` then exited 0;
- after `--ignore-scripts`: pnpm 12's `update` and `remove` of another package.

Neither Yarn did: each was refused, or failed as it fetched the package again.

## Options

- **Count only commands that add as repairs.** It mends `rebuild NAME`, but not a rebuild after an edit of package.json, nor `-g`.
  By reading, it would refuse `npm ci --omit=dev && npm rebuild NAME` for a package that is not installed.
- **Run every repair with `--ignore-scripts`.** The replacement and the project would be left unbuilt. Not tried.
- **Take the package out first.** A hold must leave a tree as it was. Not tried.
- **Refuse every repair while a stopped package has a script.** Most malicious packages have one, so the usual ways out would fail.
- **Chosen:** a command that only builds is judged by the tree. Any other is refused only for a package that the installer's own record
  has as unbuilt and the project now allows (`installers/builds.py`), unless it names that package to remove or replace it.
  Deleting `node_modules` leads on. At first the name alone excused it, and `remove NAME` then ran the script of a copy that another package needed.

The second part reads the installers' settings, and so can err. What a hook of pnpm allows cannot be read without running it, so it is taken to allow everything.
A name is an excuse only if the command changes every need of that package. Counting the needs was not enough: the one need could be an alias's, or another member's.
What it misses is still found when the command ends, but for a removal.

## Leads that proved false

- `npm pack`, `yarn pack` and `bun pm pack` exit 0 for a project that bundles a revoked package. They install nothing, and the tarball is refused
  wherever it is installed, as the specification's matrix shows. The manual's "what `publish` builds is vetted" meant what its scripts install, and now says so.
- `pnpm publish` and `bun publish` failed to authenticate with the manual's `.npmrc`, with and without `keel run`. pnpm 12 expands no variable
  in a project's own file, and Bun prefers the registry of a `bunfig.toml`. Both publish with `~/.npmrc`, Bun with `--registry` in that case.
