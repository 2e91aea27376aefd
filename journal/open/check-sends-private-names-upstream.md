# check-sends-private-names-upstream

A review of the specifications found two ways by which a private name reached a public registry.

An installed Python package was asked for whenever the settings beside it named no other index. But pip notes no index, and may have had one from its command line or from another layer of an image.
Now such a name is sent only if upstream's own list has it. The test is tests/intake/test_conditions.py::test_an_installed_name_goes_upstream_only_if_that_lists_it.

What is left is an upstream without a list, such as npm's. It is asked for a local archive's unscoped name, and for an installed package whose registry is set where keel cannot see it.

| Option | Against |
|---|---|
| Ask for no such name | [Tried](../unknown-origin.md#private-names). It refused every vendored copy of a public tarball |
| Ask by the archive's hash | npm has no such request |
| Trust `private` or `publishConfig` in the package | Most private packages that are packed have neither |
| Ask for the name among many decoys | Upstream still learns it |
