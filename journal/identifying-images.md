# A container whose image is not known does not start

## The problem

The hook let a container start whenever it could not tell the image, or could not reach the agent. Testers ran revoked code from an exported folder, under Docker, and after a boot before the agent was up.

## The rule

A start needs an image that the runtime's store identifies, or a folder that is exactly such an image. What was built, committed or imported here is in the store, and so is identified.
An identified image starts unless it is stopped. In an outage, the stops on disk decide. `--allow-unknown-images` is the way out.

These must start with no option, and are tests: a build, a commit, an import, an unchanged export, a pod's empty root, an additional store, Docker's containers and both its builders, and all that in an outage.

## Docker

`--strict` had refused all of Docker's containers, so its half could not simply become the default: `bin/runc` is on the daemon's path too. Docker's record of a container names its image, and its store has the configuration,
the names and the digests that each layer was pulled by. We had assumed that Docker could not be tested. Debian's daemon runs in the tests' namespaces as containerd does.

BuildKit calls runc with a bundle that names no image. The lower folders of its overlay are layers of Docker's store, which is enough to judge the base. With other stores its steps pass, since refusing would end every build.

## Folders

Having all the files of a stored image is enough to stop with it, and not enough to start. The export of a revoked child has every file of its allowed base. So a folder starts only if it has nothing else.

## Without an agent

| Option | |
|---|---|
| Start the agent from the hook | Not built. It would live in the runtime's cgroup, and under rootless Podman in its user namespace. It would also take the port from the agent that the service manager starts a moment later |
| Refuse | Then nothing starts after a boot during an outage |
| Remember a failed try for some seconds | After a boot, the network often comes a moment late. Starts would then go unjudged beside healthy mirrors |
| **A process that answers one question** | Chosen. It is the agent's own code, and saves the stops that it learns |

## Time

`python -m tests.containers.cost_of_hook 7`, twice for each and in turns, at a load of about 70 on 32 cores. Medians in milliseconds:

| The hook alone | 0.5.0 | Now |
|---|---|---|
| With an agent | 59 and 67 | 60 and 47 |
| With an agent, and all nodes paused | 34 and 29 | 37 and 29 |
| Without an agent | 43 and 30, with no verdict | 446 and 408 |

## Under faults

`python -m tests.containers.under_faults 7301`, for 60 s and then for 120 s. Of the 89 and 233 pulls and starts that began after a revocation, none passed, and none of an allowed image failed.

The first run had one flag: a `ctr run` printed other text than its image's, and the record did not keep it. With no keel at all, `ctr run --rm` cut off the end of a 3 MB output in 3 of 253 runs, and exited 0.
That is the likely cause. The flag stays, and now says whether the text was a part of the image's own. This script and `cost_of_hook` had not run since the wrappers of runc need a `PATH`.
