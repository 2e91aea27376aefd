# cargo-keeps-agents-download-address

A Cargo that uses the user's own cache under keel keeps the `config.json` that the agent gave it. **[Narrowed](../bugs/cargo-keeps-agents-download-address.md)** to an index whose own file neither Cargo's cache had before the command, nor the agent by its end.
A later Cargo without keel then asks the index's host for paths that it lacks, until `cargo update` renews the file, or a command under keel ends after that index has answered.

Nobody on the machine knows the right addresses then. Cargo reads the file before it looks for a cached crate, and fetches it again only when it updates the index. So the file is either there and wrong for downloads, or missing and fatal to an offline build.
Deleting it would break `keel run -- cargo fetch` followed by `cargo build --offline`, for good where only keel can reach the packages. Keeping it costs one `cargo update`, and runs no stopped code.

An independent tester read this and the code, and could not refute it. crates.io is not affected, since the agent gives its real address. The rest is slightly wider than stated: the earlier file is only in the agent's memory, so it is also lost if the agent dies during that command.
