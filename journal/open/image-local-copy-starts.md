# image-local-copy-starts

[A container whose image is not known does not start](../identifying-images.md), and [wrappers](../copying-from-stopped-images.md) refuse to copy from a stopped image, and stand in front of gVisor's and Kata's shims.

| What is left | Why |
|---|---|
| Files that were copied or exported before the stop | The result names no source. Its files could be compared with the stopped image's, but the repaired build of the same sources shares nearly all of them, so that would refuse the fix. A second engineer agreed |
| A copy that does not pass `bin/podman` or `bin/docker`: by Compose, `buildx bake`, Buildah, the API, or the program's own path | The runtimes call no hook when they read an image |
| A build whose sources the wrapper does not read: a remote context, an archive, a named pipe or `ONBUILD` | Not built |
| A build of Docker that copies from a tag which is not stored, at a registry that is no upstream | The agent does not see that pull. Podman's wrapper pulls first, but a stored tag would keep BuildKit from looking for a newer image |
| In those builds, a step of BuildKit outside Docker's `overlay2` store, and its cache | Its bundle names no image. Refusing those steps would end every such build, so only `--strict` does |
| The later containers of a Kata pod, if containerd 2 finds version 3 of the task API in the shim | containerd then sends them to the running shim, and starts no program. We read that in its `shim_manager.go`, and could not try it |

Only the first is beyond knowing. For a revocation, those that take from the store could be ended by removing the image from the store, at [a price that we did not accept](../copying-from-stopped-images.md#the-options). A hold must remove nothing, so they would stay for holds.
The last would take a proxy of the task API, or a plug-in of containerd's NRI.
