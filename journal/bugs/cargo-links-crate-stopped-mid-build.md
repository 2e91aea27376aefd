# Cargo linked and ran a crate that was stopped during the build

An independent tester revoked a crate after it was compiled, while the same Cargo still waited for a build script. Cargo linked it and ran the program, with exit 0.

The gate judges a crate when it is read, and nothing reads a compiled one again. The stop had also taken it out of keel's cache, so no later look at its folder could find it.

The first fix left out vendored crates and a Cargo that a script starts by its path (`cargo-some-builds-miss-a-late-stop`), and Go, Maven and Gradle had the same fault.
[The gate now notes what each build reads](../stops-during-a-build.md). The tests are in `tests/installers/test_late_stops.py`.
