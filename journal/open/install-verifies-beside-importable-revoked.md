# install-verifies-beside-importable-revoked

An independent tester showed that `keel install -r` exited 0 while Python imported a revoked package that no requirement named.

## What is fixed

Only `*-info` entries of the environment's own site folders were read. Now eggs count, and so do the folders that .pth files name, and the system's site
folders where they are searched (`test_a_revoked_package_anywhere_on_the_import_path_does_not_pass`).

## What is open

pip notes neither the digest nor the index of a wheel. If the catalog has never listed that release, nothing ties it to a revocation of its digest.
The install names such a package as judged by name, and exits 0. `keel check` has it listed and finds it, and from then on the install does too.

## The attempt that failed

The install had intake list such releases, by the check's rule for private names. The bug's script passed, but a tester found two new bugs: it sent a name
upstream whose index was in `requirements-dev.txt`, and in an outage its wait outlasted the beat. Both could be mended. But an index that was only on
pip's command line leaves no trace, so every later install would still have told upstream that private name. That is more common than this bug, so the change was undone.

## Other rules, weighed and not built

| Rule | Why not |
|---|---|
| Ask only for projects that the catalog already takes from an upstream | It leaks nothing, but intake follows those projects by itself. The bug is about the others. |
| Refuse beside any unlisted package, while some digest is revoked that belongs to no known release | One such revocation, which is for good, would fail every environment with a private package. |
| Have intake find the release when the digest is revoked | The simple API lists files by project, and cannot be asked for a digest. |
| Have intake download upstream's list of all names, and list only a project that is on it | The likeliest fix. It needs a new kind of request that an older intake refuses, and an upstream that offers that list. A private name that a stranger has registered would still be asked for. |
