# The trees of npm and pnpm

`keel install` has to make the tree that the project's installer would, without running it. All timings here are
from a machine that was shared, with a load of 25 to 60 on 32 cores.

## How we know that the trees are the same

`python -m bench.js_trees` installs a project with its installer and with keel, at one path, and compares every file,
mode and link. It then runs keel and the installer again, and neither may change anything. State files are compared by
what they say, and pnpm's shims by the program, file and `NODE_PATH` that they start. Only manifests and lockfiles
were taken from the projects, and no scripts ran.

| Project | Installers | Paths | Differences |
|---|---|---|---|
| axios (format 2, SHA-1 hashes) | npm 12 | 39,644 | 0 |
| bootstrap | npm 12 | 42,362 | 0 |
| actions/checkout | npm 12 | 16,734 | 0 |
| commander | npm 12 | 4,537 | 0 |
| dotenv (format 2) | npm 12 | 25,580 | 0 |
| mocha | npm 11, 12 | 18,993 | 0 |
| mocha's docs | npm 12 | 18,182 | 0 |
| uuid | npm 12 | 23,411 | 0 |
| MCP servers (workspaces) | npm 11 | 7,293 | 0, but see below |
| h3 (overrides) | pnpm 10 | 15,795 | 0 |
| pinia (`shamefully-hoist`) | pnpm 10 | 39,688 | 0 |
| svelte | pnpm 10, 11, 12 | 13,572 | 0 |
| vue (18 folders, catalogs) | pnpm 10, 11, 12 | 20,823 | 0 |
| zod | pnpm 10, 11, 12 | 58,672 | 0, but see below |
| zustand | pnpm 10, 11, 12 | 19,776 | 0 |

In two, the tree was the same but the installer then did something. npm links the MCP servers' four workspaces again,
since their commands are not built. pnpm 10 and 11 move two hoisted links of zod. npm and pnpm 10 do the same to their
own trees; we did not try that with 11. The comparison sets `trustLockfile`, without which svelte and vue go to pnpm 11
and 12 whole. pnpm 12 itself refuses h3 and pinia, and npm 12 failed on the MCP servers with our registry. Left out:
socket.io and marked (git and URL dependencies), vite (patches, local packages), and three whose packages we could not all get.

One difference is defined away. npm keeps an archive's mode 754, where the store knows only "executable" and gives
755. That is 18 files of one package in bootstrap. (It has [since been fixed](sequences-of-installs.md#times-and-modes).)

What the first attempt got wrong, and only real projects showed:

- pnpm 11 and 12 read a platform out of a package's name (`-linux-x64-musl`) where the lockfile has no field.
- They also give a folder the commands of its dependencies' required peers.
- Each of 10, 11 and 12 has its own rule for hoisting a name that a workspace has too.
- pnpm 10's hoisting depends on the order of the workspace's folders, and pinia matched only with its root later. It appears
  to take them as their `.npmrc` files finish loading, so we put those that have one last. That is an inference from one project.
- The first draft assumed pnpm 12 when it found no package.json beside the program. Behind a version manager that would
  ignore pnpm 10's `.npmrc`, so it now asks the program.

## Again, with spare folders

The comparison now makes three trees of each project: cold, from spares of links after a deletion, and from spares of copies. It
fails if a warm install takes no spare. At 32efa4c the three were alike in every project:

| Installer | No difference, and nothing to do afterwards | Differences |
|---|---|---|
| npm 12 | axios, bootstrap, actions/checkout, commander, dotenv, uuid | |
| npm 11 | mocha | MCP servers: the same tree, but npm links four workspaces again, as above |
| pnpm 12 | svelte, vue, zustand | |
| pnpm 10 | h3, pinia | vite: the seven paths that are described below |

Warehouse (npm 12, 47,755 paths), just before that commit, differed in two. Its package.json has no name, and npm then gives the
hidden lockfile that of the lockfile. And `sass-embedded` loses the command `sass` to another package, so neither npm nor pnpm
makes its file executable. That is vite's `x` bit too. Matching it would make a package's modes depend on the rest of the tree, and
so on which packages stay in place. vite's two shims are pnpm's own in both trees, and start the same files. We left all these.
postcss and fastify-vite were left out, since our upstream lacks a package of each.

Fresh installs found nothing that matters. A project's life did. We ran random steps over two commits each of commander, the MCP
servers, zustand and svelte, in a path with spaces and Cyrillic: a change of branch, `--no-dev`, an edit, a deletion, a stray, a move,
Ctrl-C and a kill. After each install the tree was compared with the installer's fresh one.

| Fault | Cause | Now |
|---|---|---|
| With an older `node_modules` moved back in, 202 packages were "checked in place" and 2,788 paths were wrong, for good | The receipt had only times, and a rename changes none below the folder that moves | It has the inodes of the folders that hold packages. Each package's own would cost a thousand more calls, and its ctime already shows a rename |
| Under pnpm, `--no-dev` said "removed 480 packages" and left 19,726 paths | `.pnpm` and `.bin` were entered only if the plan had something in them. Otherwise they passed for another tool's hidden folders | Both are always ours |
| Under pnpm, a direct dependency had no command | We believed the lockfile's `hasBin`, which comes from the registry's listing. pnpm believes it for indirect ones only. It showed when a test's listing lacked `bin` by accident | Direct dependencies' manifests are always read |

What is still unlike a fresh tree: a workspace's `node_modules` that has been emptied stays, and a changed mode is not noticed.
patch-package, twice over and beside a project with the same packages, gave the patched file in one and the original in the other,
under npm 12, pnpm 10 and pnpm 12. tsc, esbuild, rollup and a native module ran from those trees, also after a move.

We had listed as a fault that a whole fallback to `pnpm install --prod` is refused while a revoked development package is in
`node_modules`. It is none: pnpm 10 and 12 both keep that package's folder in `.pnpm`.

## Install scripts

| Option | |
|---|---|
| Lay out everything, then `npm rebuild` | Read, not built. A rebuild fails on an optional package's failed script, where `npm ci` drops the package. A kill leaves a tree that looks whole |
| Run scripts ourselves | We would have to copy `allowScripts`, `allowBuilds` and their history |
| **Leave those packages out, and let the installer add them** | Its own policy, order and error handling. Until it has finished, the packages are plainly missing |

The cost is the installer's start and its pass over the tree, also where its policy then allows nothing. `keel run` gives pnpm a store of its own, and a plain pnpm then
rebuilt the whole tree, so the user's store is named again afterwards.

**That was wrong for pnpm 10 and 11, and no test saw it.** They find what to build by walking from the project through the
packages that they add in that run. With its parents in place, an indirect dependency was added and never built, in silence. Our
one test package with a script was a direct dependency, and the real projects ran no scripts. It showed when vite's patches
made pnpm walk that graph without scripts. Now all that depend on such a package are left out of pnpm's current lockfile too,
and pnpm passes through them. pnpm 12 and npm did not need this.

npm 12 and pnpm 11 run the project's `preinstall` before they touch the tree; npm 11 and pnpm 10 run it afterwards. Running it
ourselves first would run it twice, so such a project goes to the installer whole. So do those with `pnpm:devPreinstall` and
npm's `dependencies`, which we had never run.

pnpm 11 and later hold a lockfile against `minimumReleaseAge` and `trustPolicy`. Passing over a policy that a project
set would be a silent loss of safety, so such a project goes to pnpm unless it sets `trustLockfile`.

## Git, local and patched packages

They sent the whole install to the installer, and are now left out and added like those with scripts. The installer starts on
every run, since `keel run` is what judges them. `npm install` would resolve a changed git spec where `npm ci` refuses, so the
spec must be the one that was locked. Three things only the comparison showed:

- pnpm adds a hash to the folder of an address, by a rule that has changed. We first put the reinstall of a git package down to
  pnpm; a control on its own tree said otherwise. Packages that link to one are now left to pnpm too.
- Their commands are known only afterwards, so a second run took pnpm's shims for edits, and pnpm 12 built everything again.
- vite checks a package in under a workspace's `node_modules`. pnpm leaves it, and we deleted it as a stray.

vite (patches, local folders; 45,000 paths) then differed in that package alone under pnpm 12. Under pnpm 10 seven more paths differ:
two empty `.bin` folders and their parents, two shims that pnpm spells another way, and the `x` bit of one command's file.
commander, actions/checkout (npm 12), zustand and svelte (pnpm 11.29) still have no difference. marked and vue-router failed under
their own installers with our registry.

## Absent and omitted packages

Asking first whether each optional package exists would cost every install a round trip. So the install is planned again only after a
refusal in which all is unlisted. An outage or a stop never drops a package: a tree that silently lacks its native binary is worse
than an error.

`keel run` judged the whole lockfile, so a revoked development package stopped `--no-dev` whenever the installer had work. Passing
it a list of what to spare would not help the whole fallback, which has no plan. Instead, once it has found a stopped package, it
asks the layouts' graphs whether the command leaves it out. The agent still refuses the file, so only a copy in place could survive a wrong
answer. Hence there must be none, unless the command is `npm ci` or a frozen `uv sync`.

## A second run

The hidden lockfile outlives an edit, so trusting it would keep edited files that `npm ci` repairs. A state file of our
own in `node_modules` would make the tree differ. So a receipt in `KEEL_HOME` has a fingerprint of each outermost package and
two times, and a package stays if no file's mtime and no folder's ctime is later. That walk takes 0.3 to 0.4 s of CPU for
42,000 to 58,000 paths. It notices accidents, not someone who sets a file's mtime back.

## Speed

CPU milliseconds to plan a package-lock.json (bootstrap's, repeated as workspaces), three runs each, in turn:

| Entries | Planned | Plan kept |
|---|---|---|
| 1,418 | 65, 67, 68 | 8, 9, 9 |
| 5,669 | 268, 182, 185 | 29, 34, 42 |
| 22,673 | 1,472, 1,087, 835 | 196, 145, 138 |

The profile was flat, so we keep the plan and do not tune it. It is on disk, since the cold install and the agent are different
processes. Its key is the lockfile, the settings and the platform, and it records which manifests, members and programs were
asked about. At first the key had keel's version number, and a fixed planner went on serving old plans; it now has the code's times too.

pnpm's links and shims were made one by one after the last package: 0.4 s of a warm 1.5 s for zod. They are now made in
batches without the GIL, most as their package arrives, and the last step takes 13 to 29 ms. Whole warm installs of zod on four
cores, in turn, were too noisy to prove the gain: 1.28, 2.23, 1.92, 1.21 and 1.48 s the old way, and 1.15, 2.22, 2.74, 1.03 and 0.91 s the new.

What remains of a warm install's 1.7 to 2.7 s of CPU is about 20 ms in npm's layout and 70 to 150 ms in pnpm's, which reads each
package.json. Most of the rest is the kernel's, checking and linking files. One round of `bench compare install` without rest
for the disk gave these shares, cold and warm: 0.12 and 0.06 of npm, 0.67 and 0.92 of pnpm, 1.17 and 2.29 of Bun.
