# Names that share a key

## The problem

A key gives 48 bits to the version and 48 to the file name. About 16 million hashes find two versions
with the same bits: `1.0.2933712` and `1.0.10076153` are a pair. The authority rejected the second name
at a key, so whoever published such a pair upstream made both impossible to revoke together, and an
advisory that named them jammed its whole feed. The project's 96 bits fall to about 2^48 hashes, which
can be bought too.

## Options

| Option | Result |
|---|---|
| Salt the hash | Every client needs the salt, so it is no secret. |
| Three parts of 16 bytes | A collision still takes only 2^64. With 20 bytes each, the key has 480 bits and the trie's one-byte split positions overflow. |
| Any wider key | Requests and proofs grow for every file. Every root changes, so no node or client could be upgraded alone. |
| Put the second name at the next free key | A file's proof would have to cover keys outside its prefix. |
| Store all leaves of a key as one list | Nothing changes for any other name. |

Only the last was built. A list of k names takes about 2^48 hashes for each further name, so lists stay
short.

## What it touched

Readers already compared an entry's names, but not those of projects and releases, and the audit log named
a leaf by its key. An event now spells out a name that is not the first at its key.

A test with the real pair would cover one kind of collision. The property test cuts every hash to one bit
instead, so that projects, versions, files and the own leaves of all of them collide, and requires the
same verdicts as with real keys.
