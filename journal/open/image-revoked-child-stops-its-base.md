# image-revoked-child-stops-its-base

An independent tester revoked an image that only added `ENV` to a base from an unlisted registry. The base then no longer started, since it has all the revoked image's layers.

| Attempt | Result |
|---|---|
| The histories tell which image came first | Buildah records none on a base that has none |
| The same, with the names of variables and a date where there is no history | [A rebuild with another label ran the revoked layers](../bugs/image-cached-rebuild-runs-revoked.md) |
| Only where an earlier, named image on this machine has all those layers | [A rebuild without the last step ran them](../bugs/image-rebuild-without-last-step-runs-revoked.md) |

Each attempt guessed that the image was revoked for its settings and not for its files. A revocation does not say which. A rebuild without the last step, pushed to another registry
and pulled again, stands to the revoked image exactly as an honest base does, so nothing on the machine can tell the two apart.

We undid the attempts, and refuse. The refusal names the revoked image. Pushing the base, or pulling it through an upstream, has the catalog allow it, and then it starts.

Two more ways were reasoned about, and not built:

- Buildah writes the base's digest into a manifest's annotations, which would tell an honest base from a rebuild. But it is the same guess. A team that pushes `FROM vendor/db` with one `ENV`, and revokes that for mining coins, means the vendor's files.
- An option of `keel revoke` could say that only the settings are meant. That would end the guess. But whoever knows to give it can as well push the base, which also works after the revocation.

An independent tester read this and could not refute it. The two cases give the machine the same bytes, so any rule that starts the base also starts the rebuild.
