# Stopping bytes by a late or a stated digest

## The problem

A stop of a file reaches its bytes under every name. Two cases went wrong in opposite ways. A digest that intake
learnt after `keel revoke --yes` stopped no listed copy. A digest that an upstream only stated, falsely, erased the
company's own wheel.

## A late digest

Whoever revoked was not shown the other names, so a tombstone would erase what nobody has agreed to. An alert alone, as before,
lets the bytes install. The digest is now held as by a person, who then revokes or releases it. If an advisory
names the file and a copy is published here, the advisory's holds are passed on instead, which spare that copy. The leader
no longer knows by then whether the revocation came from a review.

## A stated digest

| Option | Against |
|---|---|
| Never pass a stop on by a stated digest | Registries delete malware, so it could often never be checked, and its copies would install |
| Hold the other name until it is checked | An upstream could stop a package that is published here, by serving nothing |
| Mark the file as `shared` | A true copy would never be stopped |
| **Drop the digest where another listed file has it** | A true copy installs until the download ends, or for good if upstream has deleted the file |

Only the last was built. The stopped file is then like an npm tarball whose digest is not known, and intake downloads
it. `inspected`, which a listed file did not use, says that intake has hashed it. So does an `origin` beside a digest, in older data.

## What is left

A stated digest that no other listed file has is still revoked or held unchecked. So a false one reaches bytes that are first listed
afterwards. Closing that takes a hold in place of each such tombstone until intake has downloaded the file, also in a
revocation of 150,000 versions. It was not tried.
