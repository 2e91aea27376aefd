# Reading odd tarballs

## The problem

Intake read an npm tarball with the code of `keel publish`. If that rejected it, intake admitted it
with a manifest that listed no bundles. An uncompressed tar, a version of `1.0` or half an emoji in a
description was enough for a revoked bundled package to install.

## What installers take

`tests/support/odd_tarballs.py` has 40 forms. Each was served by a plain registry to npm 12, pnpm 12,
pnpm 10, Yarn 1 and Yarn 4. Leaving out three forms with links and two with inner tarballs, which that
trial could not judge, each of the other 35 had its bundle unpacked by at least one. They disagree:

| The bundle is | npm | pnpm 12 | pnpm 10 | Yarn 1 |
|---|---|---|---|---|
| after one null block | unpacked | unpacked | skipped | unpacked |
| after the end marker | skipped | skipped | skipped | unpacked |
| after a bad header | unpacked | unpacked | error | error |
| in the body of a file whose header has a link name | unpacked | error | skipped | skipped |
| in a tar gzipped twice, or in a zlib stream | error | error | error | unpacked |

## Options

1. Refuse what `keel publish` rejects. Safe, but old packages that install today would stop.
2. `tarfile` with `ignore_zeros`. It is one more opinion on where the next header is: it takes the body
   of a file with a link name for content, where npm takes it for headers.
3. One reader for each installer. pnpm 12 is a binary, and each new release could change the answer.
4. Take every 512-byte block with a right checksum for a header. Whatever an installer's framing is,
   its headers are among those. **Chosen.**

The price of 4 is that the members of an uncompressed `.tar` inside a package count as the package's
own, so a fixture with a `node_modules` in it is judged too. The package's name comes only from headers
that the usual framing reaches.

That price refused valid packages, so it is now paid only from the first unusual header on. Installers' framings can part only at a header that they read
differently. While every header so far is a ustar file, folder or simple pax record, with plain octal numbers, no link's name and one size, all are at the same
block, and a file's content is skipped. A fixture that follows a link or a GNU long name still counts, and manifests that are already admitted stay as they are.

The first definition of plain was too wide, as a trial with real installers showed. npm 11, npm 12 and pnpm 10 took a pax size of `0.0` or of twenty zeros for 0, and pnpm 12 the latter, where the scan
kept the header's size. npm reads a name on from a newline after its null byte, so a final slash there makes a folder. Neither is plain now, and a name also counts as read past its null byte.
Nor are a pax path without a slash and GNU's sparse fields, though no installer in that trial, Bun included, was misled by them.

The tar is decompressed once into a temporary file. That replaced one more pass through the archive
for each level of `file:` dependencies, and lets links and duplicates be looked up.

On 346 real tarballs (53 MiB, four with bundles), the old and the new reader gave the same names,
documents and bundles, in 1.09 s and 1.00 s of CPU (one run each).

## Extended headers

Finding every header is not enough, since installers also read a pax header or a long name differently. Each of these hid a bundle from the scan:

| The bundle's path is | Unpacked by |
|---|---|
| in a pax record, after a newline | pnpm 10, Yarn 1 |
| in a pax record, after a null byte | npm 11, pnpm 10, Yarn 1 |
| in a long name, after a null byte and a newline | npm 11, pnpm 10, pnpm 12 |
| in a record whose length has a plus sign | pnpm 10 |
| in a record that follows another without a newline | Yarn 1 |
| in a pax header whose size only the header before it states | pnpm 10 |

Records are now read both by lines and by their lengths, and a name with each way of dropping a null byte. Refusing such headers would be shorter, but packages keep broken tars as fixtures.
Sizes such as `+37` and `0x25` hid nothing in that trial, but left the bundle's `package.json` unread, so they count too. Yarn 4 was tried later, with 19 such headers
and 9 odd paths. It unpacked the bundle of 15, and keel had found each of those.

## A bundled package that does not say what it is

Its folder gives the name, and an exact version in its dependents gives the version. With neither
version, it is judged as its project is. Counting every folder in any `node_modules` was rejected:
packages keep fixtures and path aliases there, such as `node_modules/lib`, and a hold on an unrelated
project of that name would stop them. A package that hides copied code on purpose is beyond any reader.

## Entries that were admitted unread

Their manifests look like those of tarballs that bundle nothing. New manifests say `inspected`, which
the earlier release ignores, and the agent reads the archive itself where that is missing. It costs one
manifest for each npm file from an upstream, and one reading for each old file in the life of an agent.

## Wrong guess

`./package/package.json` was read as the package's own `package.json`. npm strips only the `.`, and
Yarn 4 tidies the path first, so a member now counts under every path that some installer gives it.
