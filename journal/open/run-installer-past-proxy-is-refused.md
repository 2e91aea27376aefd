# run-installer-past-proxy-is-refused

Below `keel run`, an installer is refused valid packages if it would download past keel's proxy.

**[Narrowed](../settings-at-exec.md):** the gate hands it its settings as it starts. **Still open** for:

| Case | Why |
|---|---|
| It has lost keel's variables as another user, or in a sandbox that hides `KEEL_HOME` | It could not read the agent's CA |
| It has a proxy of its own in a sandbox, or is an npm that publishes there | Only a launcher can mend that, and one there might reach another agent, or none |
| It has `--no-index`, and names an address all the same | Handed over, pip failed with its own exit 1, and the check of `run-list-below-dev-shm-installs-unlisted` needs the 3 |

| Option | Why not |
|---|---|
| Let it start | That was [run-cleared-environment-installs-unlisted](../bugs/run-cleared-environment-installs-unlisted.md) and [run-exempted-source-installs-unlisted](../bugs/run-exempted-source-installs-unlisted.md) |
| Let it start offline | [Tried](../three-defences.md#valid-work-that-stays-refused). uv took an unlisted wheel from the user's cache |

`keel run --` right in front of the installer mends it.
