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

## Not covered

A tarball that intake has never fetched is judged by its name alone in two more cases, so a revocation of its digest, or of
something that it bundles, is missed (report-check-passes-tarball-it-cannot-fetch):

- It is below the minimum age. Intake then does not list it, and the check cannot tell that from a private package.
- Yarn 4 has locked it. That lockfile has neither the tarball's hash nor its address. Fetching by the name alone would admit the public
  namesake of a private package, and give the name to that upstream.

pnpm's lockfile has no addresses either, so intake asks upstream about its unlisted names, unless they are reserved. Zstandard data
with a window over 128 MiB (`--long=31`) is unread, since reading it could take 2 GiB of memory.
