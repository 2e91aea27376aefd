# cargo-keeps-agents-download-address

A Cargo that uses the user's own cache under keel keeps the `config.json` that the agent gave it. **[Narrowed](../bugs/cargo-keeps-agents-download-address.md)** to an index that has not given the agent its own by the end of the command.
A later Cargo without keel then asks the index's host for paths that it lacks, until `cargo update` renews the file, or a command under keel ends after that index has answered.

Nobody on the machine knows the right addresses then. Deleting the file would fail even an offline build, since Cargo reads it before it looks for a cached crate.
