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

## What stays open

`image-some-copies-outlive-a-stop` stands for four cases.

- An artifact with several files has no one digest that only its copies have. A fix may share any one file.
- A hold, or a revocation that awaits a second person, still covers only the manifest.
- The leader may lack the configuration: nobody has pulled it yet, or neither its disk nor a store gives it in 10 s. The command does not say so.
- An image that has a revoked layer in another compression can be pulled, and only the hook refuses it. The catalog would need each image's unpacked digests, which is a new format.

In the first three, stopping the `sha256:` of the configuration or of the bad file reaches every copy.
