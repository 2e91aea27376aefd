# run-installer-past-proxy-is-refused

Below `keel run`, an installer is refused valid packages if it has lost keel's variables, or is started by its path with a proxy of its own.

| Option | Why not |
|---|---|
| Let it start | That was [run-cleared-environment-installs-unlisted](../bugs/run-cleared-environment-installs-unlisted.md) and [run-exempted-source-installs-unlisted](../bugs/run-exempted-source-installs-unlisted.md) |
| Let it start offline | [Tried](../three-defences.md#valid-work-that-stays-refused). uv took an unlisted wheel from the user's cache |
| Give it the variables back | [A shell's gate does](../shells-below-the-gate.md), by starting a launcher in its place. The gate of `keel run` does not yet |

`keel run --` right in front of the installer mends it.
