# What has made a build

## The problem

A build backend writes the code of what it builds. So a stop of it has to end its builds, and the wheels in keel's store did end. But an environment
kept an installed build by the sdist's digest alone, and [a tester showed](bugs/install-keeps-build-of-revoked-backend.md) that it stayed, "Verified".
The same held for a local folder, and for whatever uv or pip had built for keel.

## The rule

An installed build stays only if keel has a note of what may have made it, and none of that is stopped. Without a note it is built again. `--ignore-scripts`
cannot build, so there a stopped input gives exit 3, and a build from before these notes stays.

## Options

None was timed. They were judged by what they miss.

| Option | |
|---|---|
| Note only the requirements of keel's own builds | It misses the installer's builds, and what a build downloads, as Cargo does |
| Compare the mark in the caches of `keel run`, as the store does | The mark is right only once an agent has vetted those, so every install with a build in place would start the gate. It also changes when the caches are pruned, so `--ignore-scripts` could not tell a stop from that |
| Ask the gate what each build has opened | Exact, but an installer's cache of builds opens nothing, and there is not always a gate |
| **Note the requirements where they are known, and else all that has come through `keel run`** | One verdict decides, with no agent. An unrelated stop can end a build, which costs that build's time |

A folder that keel builds has only its requirements noted. It is the commonest case, the project's own editable install, and should not pay for a verdict on thousands of packages.

The note is keyed by the content of the build's `RECORD`, so it outlasts a restart, and does not pass for a build that something else has put there.
The agent's record names a stopped package for half a minute more. A note leaves out what was taken out just before its install, or the new build would end at once.
