# image-unread-index-spares-platforms

A platform does not name its index, and a digest does not tell what it is of. So the revocation of an unknown `sha256:HEX` reaches platforms only once somebody has those bytes.

`keel revoke` now has intake ask every upstream repository in use before it ends. It names each digest that was not found, says that the platforms of an index are then not stopped, and says if an upstream could not be asked.

| Option | |
|---|---|
| Ask for the newest 64 only | The first form. An index was lost behind any longer list |
| Ask for all before a first pull | After a feed's 150,000 digests, every new repository would wait for hours |
| Resolve all of a repository's tags | Thousands of requests, and it misses an index whose tag has moved |
| Exit 6 for a digest that is not found | Nearly all such digests are of malware that never entered, and feeds' scripts would fail on each |
| **The command waits for its own digests, a first pull for the newest 64, and the rest is asked at 32 requests a second** | Chosen. A bit for each digest and repository records the answers. Upstreams learn those digests |

All but the first and the last were only reasoned about.

It stays open for an index that no upstream repository in use has, such as one of which only a platform was copied here. Nothing that keel can read ties the two digests together.
It also stays open until the search has reached a repository, which after 150,000 digests takes 80 minutes for each.

`keel hold` of such a digest seeks nothing: it exits 5 and changes nothing. A registry that answers 500 for a digest, as `docker-registry` does for a layer's, is asked again without end, at rests of up to ten minutes.

## A second engineer's check

The argument stands for an index whose bytes keel never gets: a digest cannot be inverted. I looked for ways in which they arrive later. A push of the revoked index is one, and I tried it: the push is refused, and its platform is stopped from then on.
The 80 minutes are no such remainder. They are the price of 32 requests a second, which the README now says.

## No cheap and exact search

The distribution API lists a repository's tags, and the referrers of a subject. An index is no referrer of its platforms, and nothing lists manifests that have no tag. So a request can rule out one digest, and an exact search needs one for each.
Resolving the tags first would find a tagged index sooner, but not one whose tag has moved, as it has once its publisher has pushed a fix. A higher rate would spend the allowance that upstream gives the company's pulls.
A revocation that names the repository needs no search. All this was only reasoned about.

An independent tester read this and could not refute it. The referrers of a platform do not include its index, and a configuration does not name it.
