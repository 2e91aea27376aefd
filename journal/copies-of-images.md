# Copies of images that have another manifest

## The problem

We had taken a manifest's digest for the image. An independent tester showed that two everyday commands change it: `podman push` writes the manifest anew and may compress the layers again, and `helm push` adds a date.
Both copies outlived the original's revocation, and the hook took the first for a fix because the catalog allowed it.

## The options

Only the last was built. The others were reasoned about.

| Option | |
|---|---|
| The agent refuses a manifest whose configuration a revoked one has | The leader would not see that reach, so a team could stop anyone's image by revoking its own copy. `keel check` and the page would call it allowed |
| The leader stops manifests with the same configuration | A chart's configuration is only its name and version, which its fix may share. Many artifacts share a constant one |
| It stops manifests with exactly the same blobs | Misses recompressed layers, and needs a search at every push and every stop |
| The push records what kind of manifest it is | A new field, which the images that are already stored lack |
| **The leader reads the configuration, and revokes it if it names layers, or else an artifact's only file** | The rule that a manifest stops with anything in it does the rest: copies, later pushes, previews, a team's prefixes and merges |

A false manifest can name another image's configuration, and its revocation then takes that image along. A false index could already do so. The preview lists it, and a team's token is refused.

## Wrong guesses

A second tester found five faults in the first form within a quarter of an hour.

- We took a leader without the configuration for rare. With stores it gives up every file within seconds.
- An artifact's only file can be a licence, and cosign's configuration names layers but is the same for every key. Both took unrelated artifacts along, for good.
- A tombstone at a layer's unpacked digest is one that any team can place too, by pushing those bytes. We then put a note there, as an ended hold. A third tester showed that a merge could not read it and ended the leader, and that a later tombstone erased it. A tombstone at the reversed digest needs no new kind of leaf.
- An image's layers can all be its base's, so having them is no sign of being built on it.

## The second form

The first form left four cases open: an artifact with several files, a hold, a leader that could not read the configuration, and a layer in another compression. All came from reading at the time of the stop.
That is too late for an upstream's image that nobody has pulled, and a second try cannot help, since the first has erased the bytes.

| Where to record what a manifest is | |
|---|---|
| New fields in `Links` and in the op | A leader of 0.5.0 refuses the op, and the catalog would need format 6 |
| Fetch the configuration at admission | A stop lists manifests that are never admitted, and upstream may have deleted the blob |
| **One word in the entry's `origin`, told from the manifest alone** | Chosen. Manifests did not use that field, and every release stores it |

A stop goes to a digest that is derived from the configuration's, or from all the blobs. Every manifest looks at both, so a copy needs no kind of its own, and those of earlier releases are found.
Holds there are derived again whenever the original is marked. They need no rules of release, and a copy passes on only its own holds, so two cannot keep each other held.

A hold by name covers only its repository, and so only the copies there. Otherwise a copy would be held where the original is not.

The catalog does not know an image's unpacked layers, and its index of digests cannot gain them without a new format. So the agent reads the configuration when a manifest is fetched, and looks them up. A pull needs
that file next, so it costs one more lookup. `test_stalled_downloads_of_one_upstream_hold_up_no_other` had counted the configuration among its 16 stalled blobs, and now stalls 16 layers.
`test_a_revoked_layer_does_not_start_in_another_compression` had pulled such an image after the revocation. It now pulls before, and also asserts that a later pull is refused.

We first meant to have a hold on a layer put a hold on its unpacked digest. Its release would then have to unpack the layer again, and could fail to. An ended hold there now only leads back to the layer's own leaf.

A layer's unpacked digest has since come to be [recorded as it enters](unpacked-digests.md).

[A layer whose bytes nobody has](bugs/image-some-copies-outlive-a-stop.md).
