# Keeping a stored image from starting

## The problem

A runtime starts a stored image with no request, so refusing pulls stops nothing on a node that has it. And with keel as a `mirror`, Podman 5.8 and containerd 1.6 both pulled a revoked image
from its upstream after our 403. With keel as `server` or `location`, the same pulls failed.

## The rule

A start is refused if a digest of its image is stopped. The runtime's own store says what the image is. A start is no install: without a fresh verdict the stops on disk decide, unless the
operator has chosen `--strict`. Running containers are named and never killed. `spec/containers.md` says where this ends.

## Telling the image

We expected the hook's input to name it. It does not: Podman's annotations have no name and no digest.

| Option | |
|---|---|
| Run `podman inspect` or `ctr` | Not built. A `podman run` that failed at once took 88 ms, which is over the whole budget |
| containerd's gRPC API, or an NRI plug-in | Not built. Both need another protocol's library, and NRI covers only Kubernetes |
| Read the stores | Chosen. Podman's is JSON. containerd's is a bbolt file, read in 80 lines with no lock: a read counts if no commit came meanwhile |

The price is that we rely on two layouts that are no public interface. If one changes, `keel check --containers` exits 1 and `--strict` refuses, but the default hook lets the container start.

containerd keeps only a name with each container. Going by that fails in just the case that matters: a tag is revoked, a fixed image takes it and is pulled, and the old container then looks clean.
So the image must also have the container's layers, and the hook leaves a note in the bundle for `keel check`.

A local build may have another manifest than what is pushed of it, since pushing compresses the layers. The configuration is the same, so the agent carries a stop over by that.

## Calling the hook

containerd reads no `hooks.d`. Its `base_runtime_spec` takes hooks, but only for Kubernetes, and replaces the whole default specification. A wrapper of runc serves `ctr` too, so it could be tested.

## Outages

Saving only the hook's own refusals would let an image start that was pulled and revoked before the outage, and never started. So the agent watches each manifest that passes through it. A beat that
doubts none costs no request. A start costs one, to one mirror. With all nodes paused, the first start waited 2.1 s, and the others did not.

## Time

`python -m tests.containers.cost_of_hook`, medians of 20 or 30, with the mirror on loopback. The machine had a load of 70 to 100 on 32 cores, and Python took 25 ms to start and import `os`.

| Milliseconds | The hook alone | Without an agent | `podman run`, without and with it |
|---|---|---|---|
| Importing `json` | 164 | 79 | 1,553 and 1,791 |
| Only its C parser | 100 | 42 | 1,462 and 1,484 |
| The same, again | 83 | 43 | 1,229 and 1,315 |
| And again, at a load of 44 to 89 | 80 | 53 | 717 and 839 |

The rows are separate runs. Alternated, importing `json` alone added 33 ms to those 25. The target of 50 ms is missed at this load.
It is met on an idle machine of 32 cores, in medians of 10: the hook alone took 25 ms, `podman run` went from 257 to 290 ms, and `ctr run` from 120 to 153.
The round trip to a mirror comes on top. Answering from the agent's last verdict while no beat doubts it would save that, but a start just after a revocation could then overtake the beat.

## Under faults

`python -m tests.containers.under_faults 5201 200`: three replicas and three mirrors, with 15 kills, pauses and emptied disks. All 23 pushes and 10 revocations were saved, and no pull or start of an allowed image failed.
Of the 148 pulls and starts that began after their image's revocation, none passed.

## Running the runtimes in tests

They run in user, mount and process namespaces that end with the test, and see cgroups as read-only, so nothing can be left. crun refuses a machine with both kinds of cgroup, and Podman's
`--cgroups=disabled` needs crun. So the tests use runc, and take the cgroup out of each container's specification. `nsenter` stops itself when its child is paused, and
hung all three runs that were frozen now and then, so a shell forks in its place.

## Judging by contents

Testers then started stopped code by `podman build`, by a mount, and after `save` and `load`. Each makes an image whose manifest no stop names.

Refusing whatever starts with a stopped image's layers had been rejected, since it refuses a fix that only adds a layer. The catalog tells the two apart: a fix has been pushed. So the rule applies only to
images that it does not allow. The hook sends their bases in a second request, because the agent may be a user who cannot read the store. Allowed images still take one request.

A tombstone on the configuration would have covered loaded copies, but artifacts share configurations and it cannot be undone. An ended hold on it stops nothing, and leads to the manifest.

Reading the stores ahead of an outage is not enough: the agent may not know where one is, or may not read it. Every beat already has the first 8 bytes of each stopped digest, so the agent keeps those too.

Buildah reads no hooks without root, but takes its runtime from `containers.conf`. Our first wrapper looked for runc on the `PATH`, and Podman passes none when it deletes a container.
So the folders in which `keel setup` finds it come first.

A folder of exported files has no digest, and nothing short of hashing every file could tie it to an image. `--strict` refuses it.

## One table of stops

The gate of `keel run` had a JSON file of releases, which was not synced. A database would have added its import to every start. The hook's folder, with one file for each stop, needs no lock,
and a file's name is enough to refuse. So both use that, at its old path, and the JSON file is moved into it.
