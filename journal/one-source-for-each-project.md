# One source for each project

The agent answers for every index from one catalog. So a project pinned to a private index got the
public package of that name: pip, uv and npm all installed the namesake under keel, and the private
package without it. `--reserve` prevented that only for operators who knew every private name.

What happens when an index fails or lacks the name has [changed since](vouching-for-namesakes.md).

## Options

**A catalog keyed by index and name.** It is the faithful model, but every key, proof, stop and
advisory would gain a dimension, and a revocation by name would become ambiguous. Not built.

**Refuse every index that is no upstream.** Safe, and ten lines. But most companies point installers
at a caching proxy, and that worked. Not built.

**Compare listings (chosen).** The agent asks the installer's index for the one name, with the
installer's credentials, and passes nothing of the answer on. It costs one request for each listing
of an upstream's project, and none for names published here or for configured upstreams.

What counts as "only a proxy" took three tries on paper:

1. *One file in common.* Whoever has one private wheel can upload it beside a version 99.
2. *That, and offer only the files that the index lists.* A merged repository with a private 1.0 and
   a public 0.5 would then give 0.5, silently.
3. *No release that the source lacks, no differing hash, at least one equal hash, and only its files.*
   An index without hashes has one file downloaded and hashed.

The price of the third: a proxy that still lists a release which upstream deleted before intake ever
saw the project is refused.

## What installers do with a refusal

pip logs a failing index and goes on to the next, so with `--extra-index-url` it took the public file
anyway. A refusal therefore lasts for the rest of the command, files included. A copy in pip's own
cache still gets past that. At first the refusal also stuck to the index that had caused it, and a
long-lived process never saw the index being added; asking that same index again now starts afresh.

A default index that is down must keep working, so an outage would have let the namesake in. The
machine keeps a mark for each pair of index and project that has differed.

The first version derived the index's address from the route's base, which for PyPI ends before
`simple/`. Every probe got a 404, "lacks the name", and the check passed everything. Only the tests
with a private project of the same name showed it.

## Naming upstreams

Recording a project's URL would orphan every project when an operator changes a proxy's address.
Taking the last of several unnamed upstreams as the old one would, in the wrong order, look like the
removal of every public package. So further upstreams have names, and the unnamed one is the one that
earlier catalogs had. The authority refuses one source's file while another's are there, so two
intake nodes with different settings cannot mix them.

## Left out at first

A file asked for by its URL, with no listing and no hash, was served by its name, since comparing it seemed to
need a second download for every installer whose lockfile the agent cannot read. It is now
[compared like a listing](../spec/intake.md#other-indexes).
