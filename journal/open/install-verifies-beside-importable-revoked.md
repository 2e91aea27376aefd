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

Not tried: having intake find out which release a digest belongs to when that is revoked.
