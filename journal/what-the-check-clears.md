# What the check clears

## The problem

A stop of some bytes names only their SHA-256. A requirement, an installed wheel and a `node_modules` of Yarn 1 state none, so the check ties them to
one through the catalog. Where the catalog had never listed the project, the check judged the name, found nothing, and exited 0. Testers showed
that `keel install` of the same list then exited 3, since an install has the project listed.

## The rule

A release without a hash is cleared only if the catalog has its files, or if it is a mere pin and upstream has said that it has no such release.
A name goes upstream only if no setting, list or lockfile takes it from another registry. What is left is named.

## A pin that may be private

With another index in the list, the check must not ask upstream for the name. But an install asks, and may be refused.

| Option | Why not, or why |
|---|---|
| Ask upstream under `--extra-index-url`, as pip does | It tells a squatter which private names to register, from any machine that merely checks a folder. |
| Ask the other index whether it has the name | The check would connect to addresses from the files that it searches. |
| Name the pin as skipped, and exit 0 | A CI job reads only the exit code. |
| Exit 1, unless `--allow-unknown-files` | Chosen. npm's lockfiles had this rule already. It lasts only until the release is listed. |

It was a wrong guess that `--index-url` could be exempt, since it replaces the public index. A trial showed that the install was refused there too.

## A wheel beside an sdist

An allowed sdist used to excuse a stopped wheel, since an installer falls back to it. But its build may fail, or be forbidden, and the install then exits 3.
The check cannot know that, so the wheel counts. The check remembers only that wheel's digest as stopped, so that the sdist still installs.

## Archives that look like an sdist

Packages inside an sdist are mostly test data, and `keel run` must not refuse the sdist for them. A first fix listed the places that mark a bundle, and a tester
found three more. Now the check searches any such archive that has packages in it, as it would the unpacked folder. Garbled ones there are named as skipped.

## A package without a record

The first rule called an installed npm package public unless something beside it said otherwise. A tester at once showed three sound kinds of tree that then failed,
or leaked a name: local tarballs, workspace members and bundled packages. Now it takes evidence: a registry's entry in Yarn's notes or the lockfile, or a place
at the top of a project's own `node_modules` that has no record at all.
