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

## What stays open

`image-some-copies-outlive-a-stop` stands for four cases.

- An artifact with several files has no one digest that only its copies have. A fix may share any one file.
- A hold, or a revocation that awaits a second person, still covers only the manifest.
- The leader may lack the configuration: nobody has pulled it yet, or only the object stores have it. A revocation does not wait for a store.
- An image that has a revoked layer in another compression can be pulled, and only the hook refuses it. The catalog would need each image's unpacked digests, which is a new format.

In the first three, stopping the `sha256:` of the configuration or of the bad file reaches every copy.
