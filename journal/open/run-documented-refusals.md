# run-documented-refusals

An installer is refused an archive at a plain address, such as a project's release page.

No fix is possible. P1 allows only bytes whose digest is in the catalog, and such an archive is in none. Admitting whatever an installer asks for would let every reader publish, past intake's checks.
`keel publish` makes it valid.
