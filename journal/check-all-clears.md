# When `keel check` may exit 0

Thirteen bugs gave an all-clear for something that was not judged, or hid a finding. Each was
reproduced on real processes. No speed was measured for any of the choices below.

## Archives

Each ecosystem had a reader that saw an archive's members go by, and it knew less than the search of
folders: no eggs, no hard links, no vendored Go, no lockfiles. Teaching each reader the rest would
keep two copies of every rule. So the archive is unpacked to a scratch folder and searched.

- The first pass stays. It tells what a package is, and `keel run` judges local sdists by it, without
  unpacking. What it finds inside still counts where the search has not found that release.
- "Unpack what is no package" was not enough: a layer with `app/package.json` is a valid npm
  tarball. Only wheels, sdists, module zips, jars, crates and tarballs under `package/` count as
  packages. In the last three, inner archives are opened, and lockfiles are only data.
- The scratch folder stands for `/`. Every link's target is rewritten to a normalised path below it,
  so no chain of links leads out. A file that a lockfile names outside it is unread.
- Two members with one path were first an error. Appended tar archives and merged jars have them, so
  the second now goes to a folder of its own, and both are searched.
- Whiteouts are left out, or `.wh.yarn.lock` would be an empty lockfile. Layers are judged one by
  one, so a package that a later layer deletes is still reported.
- One allowance of bytes and files covers an archive and all inside it. Archives are unpacked one at a
  time, so half of the free space is a real bound.
- Python 3.11 has no Zstandard. At first such a layer was unread, and `log.zst` was skipped by its name. That
  called Zarr's chunks, which have no suffix, unread layers. Only a decompressor can tell the two apart, so `pyzstd`
  is now one more opener beside gzip, and the special case is gone.

## Lists and POMs

A list's entry keeps its hashes and qualifiers, and its ecosystem says what they mean. `keel run`
keeps the narrower reading of a POM, since an inactive profile must not refuse a build.

## Renamed wheels

An installed wheel does not record its file's name, and a revoked file's bytes are gone, so a renamed
wheel cannot be told from pip's build of the sdist. We refuse both. uv marks its builds, which pass.

## Digests that the catalog lacks

The first test for this failed with the fix in place: fetching one version does not list the others.
That shows a gap which remains. A locked version that the catalog does not list is judged by name
alone, and so is `node_modules` without a lockfile. Asking intake for every unlisted name would send
the names of other registries' private packages upstream, so it was not done. Installing such a
tarball is still refused.

A later fix lists them after all, unless their locked address is at another registry. Two kinds were then still judged by name alone:

- **Below the minimum age.** Intake does not list such a version, so it looked like a private package. Calling every version that stays
  unlisted unread would fail each project with a private package. But intake says why it does not bring a version, so the check
  asks once more for what its project's listing lacks, and calls it unread if the reason is the minimum age. The reason is told by two words of
  its text. A field of its own would have changed what intake signs, and clients of 0.3.0 would have rejected every such answer.
- **Locked by Yarn 4,** whose checksum is of its own zip, and which records no address. Fetching by the name seemed to give private names
  away. But pnpm's lockfile has no address either, and its names were already sent. Both installers take the address from their
  settings, so the check now reads those: `.npmrc`, `.yarnrc.yml` and `pnpm-workspace.yaml` beside the lockfile, and the scopes in the user's.
  The user's default registry does not count, since it is often a caching proxy, and nothing would then be checked.
  At first the agent's own address counted as another registry, and Yarn's variables, the folders above and `NPM_CONFIG_USERCONFIG` were not read.

Our first version of the second question had intake fetch a private package's namesake: a verdict calls a version that is listed and not
yet admitted "unlisted" too. An existing test caught it, and the check now looks for the entry itself.

## Not covered

A version that no upstream has any more, and that intake never fetched, cannot be tied to a SHA-256 by anyone here. It is judged by its name.
Zstandard data with a window over 128 MiB (`--long=31`) is unread, since reading it could take 2 GiB of memory.
