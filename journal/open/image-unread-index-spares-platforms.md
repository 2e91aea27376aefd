# image-unread-index-spares-platforms

A platform does not name its index, and a digest does not tell what it is of. So the revocation of an unknown `sha256:HEX` reaches platforms only once somebody has those bytes.

Intake now looks for them. It asks each upstream repository in the catalog, and asks a repository before it admits a manifest from it. That fixes the case first shown
(tests/images/test_pull_through.py::test_a_revoked_digest_is_found_to_be_an_index_though_nobody_asks_for_it).

| Option | |
|---|---|
| Ask for every unknown revoked digest | 150,000 requests to each repository after one large list |
| Resolve all of a repository's tags | Thousands of requests, and it misses an index whose tag has moved |
| Refuse a pull while the search fails | One digest that a registry always fails on would end all new pulls from it |
| **Ask for the newest 64, once each, and try failures again** | Chosen. It costs up to 64 `HEAD` requests for each repository, and a first pull waits for them for up to 30 s. Upstreams learn those digests |

All but the last were only reasoned about.

It stays open for an index that no upstream repository in use has, such as one of which only a platform was copied here. No fix is possible there: nothing that keel can read ties the two digests together.
It also stays open beyond the newest 64, and until the search has reached a repository.
