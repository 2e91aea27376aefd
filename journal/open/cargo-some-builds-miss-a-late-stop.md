# cargo-some-builds-miss-a-late-stop

A crate is stopped after it was compiled, while the same Cargo still runs. **[Narrowed](../bugs/cargo-links-crate-stopped-mid-build.md)** to vendored crates, and to a Cargo that a script starts by its path.
That build links and runs the crate, and exits 0. The next build is refused.

The gate notes crates by the names of their folders in a registry's cache, and a vendored folder may have any name. It notes them for a command, and a Cargo without a launcher is none:
a note for the whole script would refuse one that repairs its lockfile. A fix would keep the notes for each process of Cargo's, with the releases that the agent has read from the folders.
