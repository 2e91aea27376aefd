# Copying from a stopped image, and runtimes other than runc

## The problem

`COPY --from` and `podman export` start no container, so the hook never saw them, and their results started. gVisor's and Kata's shims call no runc.

## The rule

A command that takes files from a stopped image is refused, with the stop's reason. Nothing is removed. A build that does not need the image goes on, and so does one that only adds files to it, as a fix may.

## The options

Only the last was built. The others were reasoned about.

| Option | |
|---|---|
| Remove a revoked image from the store | It cannot be done for a hold, nor while a container has the image. The agent is often another user than the store's. It destroys evidence, and the refusal of a start would lose its reason |
| Take away its names, so that a build must pull it | A prune then deletes a held image, a local build cannot be pulled again, and its ID still works |
| Compare a new image's files with the stopped one's | Refuses the repaired build. Dates do not help, since packages and a build's context keep theirs |
| Podman's `mount_program` | Sees every read, but changes how the store writes its layers, and Docker has none |
| **A wrapper of `podman` and `docker`, as for `ctr`** | Chosen. It covers holds, and BuildKit's steps in any store. It misses other clients |

The wrapper reads the build's file, and follows only the stages that the target needs. Judging every `FROM` would refuse a file with an unused stage for debugging.
It has the program describe each image, since Docker's store is only root's. Python starts only for a command with one of five words in it.

## Shims and image volumes

containerd runs a shim with `start`, in the container's bundle, so its wrapper needs nothing new from the hook. Only gVisor's and Kata's are wrapped: a WebAssembly shim may run what has no layers, which the hook would refuse as unknown.
We had neither shim, and tested with runc's under Kata's name, and without the wrapper of runc.

We had listed image volumes as beyond the hook's sight. containerd's source shows that it mounts each at a path that ends in the image's digest, and the bundle has that path. The test mounts a folder there, since our containerd is older.

[What stays open](open/image-local-copy-starts.md).
