# run-offline-cargo-misses-users-cache

An offline Cargo lacks what was fetched without keel, if it is started by its path or under `--no-gate`.

By its path it has the script's `CARGO_HOME`, which was chosen before anything was known of the build.

| Option | Why not |
|---|---|
| Give every script the user's cache | That was [run-users-cache-passes-catalog](../bugs/run-users-cache-passes-catalog.md). The gate now vets that cache, but one job's edit would then refuse the next job |
| The same without the gate | Nothing would judge the crates that it takes |
| Copy the user's allowed crates before each command | Each would need a verdict, and Cargo also needs the index's cached pages, which keel has not judged |

Only the first was built. `keel run -- cargo fetch` fills the private cache.
