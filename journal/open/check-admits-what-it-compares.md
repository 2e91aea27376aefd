# check-admits-what-it-compares

An installed package that records no digest is [compared by its files](../unknown-origin.md) with the catalog's. If only upstream has that version, intake admits it for the comparison, also when it then differs.
The name is upstream's from then on, and a first `keel publish` of it is refused until that version is revoked. 0.5.0 judged such a package by its name, and admitted nothing. The outside check `stop-feed-misses-public-namesake` found it.

| Option | Against |
|---|---|
| Intake answers a query with the hashes of the files, and admits nothing | Every public package is then downloaded twice at its first check, and a query ends after 15 s |
| The admission has one installed file's hash as its condition | A request has one condition for all its files, so a first check loses its batches |
| A publish may take a name whose admitted files are all held | Ending a hold would put a stranger's file under the company's name |

All three were only reasoned about. The second is the one to build. Reserving the company's names avoids the bug.
