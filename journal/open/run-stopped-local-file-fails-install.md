# run-stopped-local-file-fails-install

An installer reads a folder of links or a `file:` repository by itself, so keel cannot leave a stopped file out of what it sees. That file must be refused, although the install could have taken an allowed one.
[No fix has been tried](../settling-the-caveats.md).
