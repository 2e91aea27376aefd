# run-outage-refuses-other-commands

Without fresh metadata, `keel run` exits 4 for a command that is no known installer, even if it would install nothing.

Nothing says beforehand that a program installs nothing, and P3 demands that an install is refused then.

| Option | Why not |
|---|---|
| Let it start below the gate | An installer that keel does not know could take a package from its own unpacked cache and run its script, though it was revoked during the outage. A command that is already running has that gap; this would open it to every new one |
| Deny it all files of packages | `node app.js` would still fail, later and less clearly |
| Keep a list of harmless programs | `node`, `make` and `sh` can each start any installer |

None was built. Such a command still runs without `keel run`, or through `npm test` or `uv run`.
