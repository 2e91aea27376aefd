# image-local-copy-starts

A container whose image cannot be identified no longer starts, and Docker's are identified: see [the decision](../identifying-images.md).

What is left starts no container that the hook sees, or leaves no trace of its image.

| Case | Why the hook cannot tell |
|---|---|
| `COPY --from` a stopped image, or `podman import` of its export | The result is an image that was built here. Its history names no source, and the catalog has digests of layers and not of their files |
| A step of BuildKit outside Docker's `overlay2` store, and its cache | Its bundle names no image. Refusing those steps would end every such build, on clean bases too, so only `--strict` does |
| Image volumes of Kubernetes, and containerd's shims for gVisor and Kata | They call neither runc nor a hook |

The first case could be narrowed by deleting a revoked image from the runtimes' stores. That was not built. The agent is often another user than the store's, a hold must not destroy anything, and a forced removal
ends running containers. It would also replace the refusal and its reason with "image not known", and would not reach what was copied before the stop.

## A second engineer's check

By reading. What was copied before the stop stands. I tried to refute it by comparing a built layer's files with the stopped image's, which the store still has. But the repaired build of the same sources shares nearly all of them, so that would refuse the fix.

**The rest is not beyond control, and is only not built.** A copy after the stop needs the image in the store, from which it could be removed.
Every shim gets a bundle that the hook can read, and containerd starts a shim by a name or a path. So a wrapper could stand in front of gVisor's and Kata's, as one does for runc. Debian's `runsc` has no shim, so I could not try that.
