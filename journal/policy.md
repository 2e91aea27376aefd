# A policy

## The problem

A first design was shelved, since it could stop a company: a new advisory held a version in use within 7 s, and the gate then denied installed code. Its waivers also covered objections that came later.

## Where an objection is kept

| Option | Outcome |
|---|---|
| Clients get the policy, and judge each file | Every install needs more proofs, of advisories and waivers, and a mirror's listings cannot leave a version out. |
| A new field of `Entry`, which clients enforce | Every route that asks "is it allowed" has to ask a second question, and one that forgets fails open. |
| A hold in the file's own entry, from the source `POLICY` | Chosen. Whatever refuses a held file refuses this one, and an install has the same requests and proofs as before. |

The price is that sparing installed code is the exception, which each judge of installed code has to make. One that forgets fails closed.

- The policy's reasons come last, so a reason starts with "the policy's" only if nothing else holds the file. A person's reason that starts so gets a prefix.
- `Judge.stopped` leaves the policy out unless asked. The gate asks, and then keeps only what the command lays or takes from a cache.
- A machine does not remember these holds for an outage, since what it remembers denies installed code.

## Grace and waivers

A hold in its grace has the status `WARNING`. The entry stays allowed and carries the words, so a warning needs no request of its own.

"The objections that are known now" are told apart by the catalog's version, and not by a list in the waiver: a hold keeps the version in which the objection was first made to its release,
and a waiver ends those that are no later than itself. So a waiver of a project has one size however many versions it has, and covers no release that comes after it.

## Licences

The leader reads them from its own blobs, so a publisher's word is not needed, and opens archives in other processes. They are not stored: only the objection is.
So a change of `deny-licenses` reads every file's metadata again. Intake admits a Maven release's POM and its parents before its jars, or those would be held as unread.

Severities are computed by the `cvss` package, since OSV's records give vectors and no scores. It is under the LGPL, and only intake imports it.

## Measured

`python -m bench.policy`, with 2 million versions, three replicas and a mirror on eight cores of a busy machine, in one run. One revocation followed another throughout. The goal was a delay of at most a second.

| While applying | It took | Revocations | Median | Slowest |
|---|---|---|---|---|
| Nothing | | 37 | 31 ms | 51 ms |
| `min-age`, which holds 2,000 versions | 68 s | 358 | 76 ms | 184 ms |
| `deny-licenses` instead, which holds 20,000 | 249 s | 1,351 | 74 ms | 261 ms |
| An empty policy after that | 22 s | 84 | 140 ms | 376 ms |

Each licence was in a manifest. A catalog whose archives have to be opened is not measured.
