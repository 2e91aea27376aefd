# check-passes-linked-namesake-wheel

Found in a review of the manual's caveats. uv, without keel, installs a wheel from a folder of links. The catalog lists other bytes under that name and version. The wheel's digest is revoked, and the wheel
is deleted from the folder. `keel check` takes the installed package for the catalog's file, and exits 0.

Nothing can tie the package to the revocation: no digest was noted, and [the archive cannot be made again](../sequences-of-installs.md#wheels-from-a-folder-of-links) from what is installed. So exit 3 is not possible.

Not tried: exit 1 where the installed `RECORD` differs from that of the catalog's wheel. The catalog has no `RECORD`, so the check would have to download every installed wheel, and it would fail each sound wheel that was built locally from an sdist.
