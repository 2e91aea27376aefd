# run-documented-refusals

An installer is refused an archive at a plain address, such as a project's release page.

No fix is possible. P1 allows only bytes whose digest is in the catalog, and such an archive is in none. Admitting whatever an installer asks for would let every reader publish, past intake's checks.
`keel publish` makes it valid.
A dependent must then name the package, since only a wheel's address leads to the catalog by itself. The refusal did not say so, and named a local path without the option that this now needs.

The outside check of this name has four cases. Two pass, and are now in `tests/intake/test_ordinary_installs.py`. The other two ask for the default that P1 and [the rule on unknown origin](../unknown-origin.md) forbid.
Their successor is `test_a_file_on_a_release_page_is_refused_with_a_way_out` there. It asks less, since it expects the refusal.

`--allow-unknown-files` could pass such an address on. That is not built: the proxy would judge it only by its digest, so a release that is stopped by name would reach the installer.
