# A trial of builds, installs and the wrappers of containers

An independent tester, who wrote none of this code, used it with real installers on a busy machine. Each case ran once.

## Found and fixed

| Kind | |
|---|---|
| Valid work failed | [A crate that runs `make` lost its files' dates](bugs/cargo-unpacked-crate-loses-its-dates.md) |
| Leak | [The wrappers of `podman` and `docker` misread some options](bugs/image-wrapper-misreads-options.md) |
| Too wide an exception | [An unlisted pip stayed although it had a plug-in's entry point](unknown-origin.md) |

## What held

| Tried | Result |
|---|---|
| Cargo, Go, Maven, and Gradle with and without a daemon. In mid-build: an unrelated revocation, and a hold that is lifted | The builds succeeded |
| The same, with the agent killed and a used package then revoked | Exit 3, and nothing was linked or packaged |
| All nodes killed in mid-build, until the beat had expired | Cargo, Go and Gradle's daemon finished. Maven still had a plug-in's jars to download, and exited 4 after 70 s |
| A Cargo workspace, `cargo test`, `run` and `install`, `go test`, `vet` and `run`, Maven's modules with `-T2`, Gradle's with `buildSrc` | All worked. Under a hold, Cargo and Gradle still built the module that did not need the package |
| Eleven odd crates, against Cargo's own unpacking | The same contents. One with a symbolic link failed as it does without keel. A restored `target` with a new cache rebuilt nothing |
| `keel install` with default options, of dotenv (npm, 594 packages), ofetch (pnpm 12, 294) and typer (uv, 71) | The installers' trees, of 25,377, 9,419 and 21,578 paths, but for the two notes below. ofetch had its pin of pnpm 10 removed, and two scripts allowed |
| SIGKILL at six moments of each, of which 14 came in time, and three full disks for each | The next run gave the same tree. After a full disk only the names were compared, and nothing had been left behind |
| A hold during the project's `postinstall`, under npm and pnpm | Exit 3, and the script could no longer load the package |
| 37 ways to install or run a revoked package with pnpm, Yarn 1 and 4, Bun and uv, as root and as a user without capabilities, in a user namespace | None ran it. They included aliases, offline caches, other linkers, copied trees and local archives |
| Plain HTTP from Python, Node and curl: event streams, 300 MB, uploads, HEAD, 204, 304, an upgrade, and a command's own server | All were right. A stream's lines came within 10 ms |
| 27 ordinary commands each of Podman and Docker, with and without the wrapper | Podman's exit codes and output were the same. So were 23 of Docker's. There the wrapper found a newer client on the `PATH`, which has other help texts and rejects `-o` without BuildKit |
| [The merge of a publisher's holds](bugs/merge-lets-publisher-end-anothers-hold.md), with short histories of holds and releases on each side, in both orders | No admin's hold was lost, or became the publisher's to release |

## Small things that stay

- After a stop during its scripts, `keel install` exits 3 and leaves the package in the tree, where the gate denies it.
- pnpm 12 leaves the packages that it has built for keel in `pendingBuilds`. In typer's environment, `uv_cache.json` and its line in `RECORD` differ in each install.
- A crate that the agent unpacks has the modes 644 and 755 only, and no empty folders.
- With each command in a user namespace of its own and one agent for all, `--offline` installs of pnpm, uv and Yarn 1 found no cache. In one namespace they worked. The cause was not sought.
- `podman save` and `docker save` of a stopped image pass. The archive keeps the layers, by which the image is known.

Not tried: BuildKit through the wrapper, crates from crates.io, and a real account other than root.
