# run-installer-past-proxy-is-refused

Below `keel run`, an installer is refused valid packages if it would download past keel's proxy.

**[Narrowed](../bugs/run-installer-past-proxy-is-refused.md):** one that has lost keel's variables gets them back. **Still open** for:

| Case | Why |
|---|---|
| It has namespaces of its own, or is another user's | A launcher there might reach another agent, or none |
| It is started by its path with a proxy of its own | The same hand-over should end this, [run-npm-by-path-cannot-publish](run-npm-by-path-cannot-publish.md) and [run-offline-cargo-misses-users-cache](run-offline-cargo-misses-users-cache.md). It has not been built |
| It has `--no-index`, and names an address all the same | Handed over, pip failed with its own exit 1, and the check of `run-list-below-dev-shm-installs-unlisted` needs the 3 |

| Option | Why not |
|---|---|
| Let it start | That was [run-cleared-environment-installs-unlisted](../bugs/run-cleared-environment-installs-unlisted.md) and [run-exempted-source-installs-unlisted](../bugs/run-exempted-source-installs-unlisted.md) |
| Let it start offline | [Tried](../three-defences.md#valid-work-that-stays-refused). uv took an unlisted wheel from the user's cache |

`keel run --` right in front of the installer mends it.
