# Checking a folder

## The problem

`keel check` exited 0 for six ordinary ways to pin a revoked version: a file that is both included
and a constraint, a constraint, an include by URL, `dev-requirements.txt`, an npm tarball in a
folder, and a Yarn entry without `resolved`. An empty lockfile passed too. The cause was one: its
readers were written for `keel run`, where passing over something is safe, because the installer
then asks the agent. In a check nobody asks later.

## One strict reader, or two uses of one

| Option | Why not, or why |
|---|---|
| Make the readers raise | `touch yarn.lock` is how Yarn is told where a project starts, so `keel run` would refuse valid work. And the first error would hide every later finding. |
| Separate readers for the check | Two answers to what a file pins. |
| The parsers return what they could not place, and only the check acts on it | Chosen. Each of the check's readers yields holdings, unread things, skipped things and further files. |

## Lockfiles that are cut short

JSON that is cut does not parse. YAML, TOML and Yarn 1's format mostly do. So a lockfile is also
held against itself and against the manifest beside it: what an entry needs must have an entry.
Yarn 1 leaves out workspaces, and old lockfiles lie around in homes, so for Yarn, and for uv's
manifest, a missing name counts only if it sorts after the last entry, which is all a cut can lose.

Real lockfiles of 14 to 111 packages were cut after every line. These cuts lost a package unnoticed:

| Lockfile | Cuts | With the manifest beside it | Alone |
|---|---|---|---|
| `package-lock.json` | 1,066 | 0 | 0 |
| `pnpm-lock.yaml` | 806 | 0 | 8 |
| Yarn 1 | 681 | 0 | 6 |
| Yarn 4 | 1,044 | 0 | 2 |
| `uv.lock` | 309 | 0 | 26 |
| `pylock.toml` | 243 | 68 | 68 |

What is left after such a cut is a valid lockfile of a smaller project. `pylock.toml` need not say
what needs what, and an export may leave groups out, so nothing can be held against it. A Yarn 1
lockfile that ends just before an entry's `dependencies` can be valid too, even with its manifest.

## What is no fault

A check that always exits 1 on a home teaches people to ignore it.

- Lockfiles inside installed packages are skipped and listed. No installer reads them, so a finding
  there could never be repaired. Archives and nested installs there are code, and are read.
- An archive that holds no package has only its digest judged. A damaged one is a fault if its name
  or its first member says that it is a package.
- A `.txt` under an unusual name is read if most of its first lines are requirements.
- Links are followed, since environments are often links, but not to a folder above the checked one.

An include by URL is reported, not fetched. pip would use its own proxy, certificates and logins,
and a check of a home would call every address that any checkout names.

## Wrong guesses

- That every `.txt` in a folder called `requirements` is pip's. This repository has a list of npm
  packages there, which gave 81 errors. `NAME@VERSION` even parses, as a project at an address.
- That a package.json which msgspec refuses is garbled. Node takes half a surrogate pair, and
  such a package in `node_modules` had been passed over in silence.

## Speed

Eight real trees with 470,915 entries (environments, caches and stores of uv, npm, pnpm and Yarn,
pyenv, rustup, `/usr/lib` and `/usr/share`) took 3.8, 3.8 and 3.9 s against a local cluster with an
empty catalog, with a warm page cache on a busy 32-core machine. That was 811 files and folders with
9,491 packages, 191 skipped and none unread.

## One's own folder, or the registry's namesake

A feed that holds `acme-ui` made the check fail for a workspace with a package of that name, which
is the very case of dependency confusion. The same case makes it unsafe to go by the name.

| Option | Why not, or why |
|---|---|
| Pass over every name that the workspace has | pnpm asks the registry without `workspace:`, and Yarn for a range that the member does not meet. |
| Take a copy in `node_modules` as one's own if package.json says `file:` | The manifest may have been repaired while the registry's copy is still installed. |
| Go by the installer's own notes in `node_modules` | Chosen. Outside pnpm's virtual store the copy's package.json must also equal the source's, since one installer leaves another's notes behind. |

pnpm's `injectedDeps` in `.modules.yaml` looked like that note, but pnpm 10 left it empty for a
folder outside the workspace. Its `.pnpm/lock.yaml` has the folder in both 10 and 12.

Looking for inline metadata means opening every Python file that is not part of an installed
package. On `/usr/lib`, `/usr/share` and a checkout (168,000 entries, 18,000 such programs), the
search went from 1.7, 1.5 and 1.6 s to 5.4 (its first reading of those files), 2.9 and 2.8 s.
