# What `keel check` knows

## The problem

The readers took what they recognised and passed over the rest. One minor release of pnpm then gave four false all-clears: tools in
`.pnpm-tools`, the `loaded` linker, a store whose index is files, and `crate:` keys that were taken for npm packages. The same habit was
in every ecosystem. An early `uv.lock`, whose entries are called `distribution`, passed with no package read, and so did a `Cargo.lock` of any future format.

## The rule

A reader has a list of the formats, sections, kinds of source and layouts that it knows. Anything else in a file or folder that it has
recognised makes the check incomplete, and is named. All that it can read there is still judged, so a finding is never hidden.
The rule ends where a thing cannot name a package: an empty section, and a switch or a number in a settings file.
`keel run` is not affected, since there the installer asks the agent for whatever a reader misses.

| Option | Why not, or why |
|---|---|
| Teach the readers pnpm 12, and no more | The next release brings the next bugs. |
| Every unknown setting is unread | pnpm's manual has about 75 switches and numbers, and adds some with most releases. None names a package or a file, and what it lays out is held against the list of layouts on disk. A lockfile's own `settings` are strict, since a switch there can say that something was left out. |
| Every unknown table of `pyproject.toml` is unread | Nearly every project has one, for its linter. Whatever reads as an exact requirement there is judged instead. |
| Every unknown hidden folder in `node_modules` is unread | `.cache`, `.vite` and `.prisma` are ordinary. Each is searched for packages instead, which also finds `.pnpm-tools` without naming it. |
| Every unknown file that is called a lockfile is unread | A home has `Gemfile.lock`, `flake.lock` and programs' locks. One is unread if it shows a hash, a file or a registry of keel's ecosystems, and otherwise named as skipped. |

pnpm's `.modules.yaml` says which linker made a folder. If the packages do not lie in it, pnpm's record of the install counts whole. Otherwise
the record only adds hashes to what is there, since a record may be stale.

On a checkout with its tools, `/usr/lib`, `/usr/share`, pyenv and npm's cache (2,886 paths with 8,337 packages), the lists made nothing
unread. Nor did they in 17 projects that pnpm 12.31, npm and Bun 1.5 had laid out with different settings.

## A hash that is no SHA-256

Bytes are stopped by SHA-256, and npm's lockfiles have SHA-512. The check took an entry for the catalog's file of that name. That was wrong
for a tarball from another registry, and for an entry whose version was edited, which npm installs from its cache by the hash alone.

An entry is now cleared only if its hash is that of the catalog's file, or of another version of that project, or if npm's cache has its bytes.
Otherwise an entry from an upstream whose listed file has another hash is unread. Any other is named as skipped.

| Option | Why not, or why |
|---|---|
| Index the catalog by SHA-512 too | A format change and a second leaf for each npm file. It would not cover a tarball that was revoked by its SHA-256 and never listed. |
| Download the tarball from its locked address | The check would call every address that any checkout names, without the installer's logins. |
| Exit 1 for every entry from another registry | Every project with a private package could never pass, and people would stop running the check. |

That left exit 0 for a revoked tarball from another registry that no npm cache here has, and for a SHA-384. A line said so, but a CI job reads only the
exit code. So a hash that was compared with nothing now makes the check incomplete, as does a requirement with a SHA-384 or SHA-512.
`--allow-unknown-files` answers the table's last objection.

The first version did that for every entry judged by name, and failed two sound projects of the fault scripts. Those two kinds are still only named as skipped:

- An entry without a hash. It locks a name and a version, and both are judged.
- An unlisted entry without an address, on a machine whose default registry is no upstream. That is every pnpm lockfile behind a caching proxy.
  If that registry serves revoked bytes under a name that the catalog lacks, the check still exits 0.

A second try removed that last exception, in three lines. Of 21 fault scripts for the check, one then failed: a sound pnpm project behind a caching proxy exited 1. The check cannot tell that project from one
with revoked bytes, since it may not send a name upstream that could be private, and has only a SHA-512. Tombstones by SHA-512 would close it only for files that the cluster has seen.
It stayed a known issue for a while, and then the exception went after all: "could not check" is never "clean". The sound project exits 1 until its packages have been installed through keel once, or its proxy is made an upstream.
`--allow-unknown-files` gives the old result to those who choose it.

## Private names

An earlier entry chose to ignore the user's default registry, since it is often a caching proxy and nothing would then be checked. That told the
public registry each private name of a pnpm project. Now that such entries are named as skipped, not asking is honest, so every setting counts. A
variable that is not set stands for an unknown registry. The same leak was in installed Python packages, crates and shaded jars, whose unlisted names were
all sent upstream. They now go only where the settings or Cargo's notes name no other index, and jars never.

The check cannot know settings that are not on its machine. Reserved names are the protection there.

## Wrong guesses

- That a key like `a@work:1.0.0` with an undeclared prefix must be unread. In format 9 its resolution shows it to be a registry's tarball. Only format 13 leaves that open.
- That an unknown key in `pnpm-workspace.yaml` is a setting. People make one up to hold YAML's anchors. An existing test caught both.
- That the path of pnpm's virtual store can be joined as text. A store has links to its projects, through which `..` leads elsewhere.
