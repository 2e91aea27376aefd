# Taking a commit back

## The problem

Scripts, and the builds that keel leaves to the installer, run after the tree has changed. So [a failed build](bugs/install-failed-build-removes-the-working-package.md) left an environment without
the package that had worked, and [a stop during the scripts](bugs/install-refusal-changes-the-tree.md) left the stopped package in place. The manual promised that a refusal changes nothing.

## Options

None was timed.

| Option | |
|---|---|
| After a failed hook, give the whole install to the installer | It builds before it removes. But it keeps a release of the same version whatever made that, and misses the builds that keel never tries |
| Let the installer go first, and lay the tree afterwards | Two installs, and pip has no way to build one package again without removing it |
| Run the scripts in the staging folder | They write their own paths into what they make |
| Take the stopped package out at the end | The tree then works neither as the old one nor as the new |
| **Keep what the commit has replaced until the commands have ended** | It is in the staging folder already. Going back is a second commit, with the same order of renames, so a kill meanwhile leaves what a kill of any commit does |

## The rule

An environment goes back if anything after the commit fails, unless an installer has changed its packages meanwhile. A `node_modules` goes back after a refusal. After a failed script it stays,
as under npm and pnpm, whose next install goes on from there. A tree in which npm or pnpm has run is not taken back, since nothing says what that has changed.

Replaying the commit's renames in reverse was the first idea. It stops at the first folder that a script has removed or filled, and scripts do both.

After a kill or an interrupt nothing goes back, since a script may still be running. The next install clears the staging folder, as before.
