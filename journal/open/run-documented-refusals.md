# run-documented-refusals

An installer is refused an archive at a plain address, such as a project's release page.

No fix is possible. P1 allows only bytes whose digest is in the catalog, and such an archive is in none. Admitting whatever an installer asks for would let every reader publish, past intake's checks.
`keel publish` makes it valid.
A dependent must then name the package, since only a wheel's address leads to the catalog by itself. The refusal did not say so, and named a local path without the option that this now needs.

The outside check of this name has four cases. Two pass, and are now in `tests/intake/test_ordinary_installs.py`. The other two ask for the default that P1 and [the rule on unknown origin](../unknown-origin.md) forbid.
Their successor is `test_a_file_on_a_release_page_is_refused_with_a_way_out` there. It asks less, since it expects the refusal.

Each way to let it through was weighed again:

| Option | Why not |
|---|---|
| Pass it on by default, if neither its digest nor the release that it states is stopped | That is code of unknown origin: a stopped release, repacked under another name, would install |
| Pass it on if the lockfile has its hash | Whoever edits the lockfile also states the hash. The check's two cases have no lockfile |
| Pass it on under `--allow-unknown-files` | A later stop of its digest could not find it. npm notes only a SHA-512 of it, and unlike a local archive it is not there to be hashed again |
| Have intake admit it, from hosts that the operator names | Safe, and not built. It needs a setting, so the check would fail all the same |
