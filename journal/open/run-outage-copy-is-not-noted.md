# run-outage-copy-is-not-noted

[Narrowed](../bugs/run-outage-copy-is-not-noted.md): what cp, tar, git and their like write over a package now counts as new. The gate knows those by their names, so another program's writes are not logged. The test shows it with Python's `tarfile`.

Noting a package whenever a file in it is opened for writing would end it. That was not tried.
