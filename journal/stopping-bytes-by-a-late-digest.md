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

### When the file cannot be had

An independent tester showed that this was a leak that 0.3.0 lacked. Registries delete malware, so the download failed in the
usual case. The revocation exited 0, the stated digest was gone from the catalog, and a true copy installed for good.

The digest is now set aside in `origin`, which needs no new field. If the bytes do not match it, intake takes their own digest, so
that a later deletion cannot bring the false one back. If the page or the file cannot be had, also in an outage, intake hands the stated
digest back, and it is held like a late one. It still counts as unchecked, so a later revocation erases nothing by it. Marking it as
`inspected` would have been shorter, and would have lost that.

So the second option's drawback is accepted after all, in a narrow form. An upstream that states a false hash and serves nothing
gets a package held until a person releases it, and one that is published here only after a person's revocation. A refusal
that can be ended is better than a leak that nobody sees.

### After an outage

The next tester showed that handing the digest back was final: the entry then had a digest, so intake never asked again.

| Option | Against |
|---|---|
| Hand it back only when upstream says 404 | A true copy installs for as long as the outage lasts, and a 404 can be an outage too |
| **Hand it back at once, and go on asking** | One request an hour, for good, for each such file that upstream has deleted |

The digest in `origin` already marks such an entry. A refresh of the page used to overwrite that mark, and now keeps it. When the
bytes arrive, their digest replaces the stated one like any late digest. An advisory's holds on the false digest name the
file that they came by, so they end. The hold after a revocation does not end by itself: it is a person's, and another person's
hold of those bytes, or a second revoked file's, is merged into it. Intake raises an alert that names it.

## What is left

A stated digest that no other listed file has is still revoked or held unchecked. So a false one reaches bytes that are first listed
afterwards. Closing that takes a hold in place of each such tombstone until intake has downloaded the file, also in a
revocation of 150,000 versions. It was not tried.
