# run-offline-cargo-misses-users-cache

Under `--no-gate`, an offline Cargo lacks what was fetched without keel. Below the gate it [has that, also by its path](../settings-at-exec.md).

| Option | Why not |
|---|---|
| Give it the user's cache | Nothing would judge the crates that it takes. That was [run-users-cache-passes-catalog](../bugs/run-users-cache-passes-catalog.md) |
| Copy the user's allowed crates before each command | Not built. Each would need a verdict, and Cargo also needs the index's cached pages, which keel has not judged |

`keel run -- cargo fetch` fills the private cache.
