# Cargo linked and ran a crate that was stopped during the build

An independent tester revoked a crate after it was compiled, while the same Cargo still waited for a build script. Cargo linked it and ran the program, with exit 0.

The gate judges a crate when it is read, and nothing reads a compiled one again. The stop had also taken it out of keel's cache, so no later look at its folder could find it.

The gate now notes the names of the crates that a command's own Cargo reads in a registry's cache. It has them judged again before the next program starts after word of a stop, and at the command's end.
A script may repair its lockfile between two builds, so this is only for one Cargo with its own launcher. `tests/cargo/test_cleared_crates.py` has both checks.
