# cargo-keeps-agents-download-address

A Cargo that uses the user's own cache under keel keeps the `config.json` that the agent gave it. That has the agent's download addresses if the index's own are unusual, or took over 2 s.
A later Cargo without keel then asks the index's host for paths that it lacks, until `cargo update` renews the file.

| Option | Why not |
|---|---|
| Always give the index's own addresses | [Done where they show which crate is meant](../builds-below-the-gate.md). For others the agent would have to guess, and it admits no crate on a guess without a checksum |
| Delete the file after the command | Cargo would need the network to get it back, and another build may be using it |

Neither was built for these cases.
