# check-passes-linked-namesake-wheel

Found in a review of the manual's caveats. uv, without keel, installs a wheel from a folder of links. The catalog lists other bytes under that name and version. The wheel's digest is revoked, and the wheel
is deleted from the folder. `keel check` takes the installed package for the catalog's file, and exits 0.

Nothing can tie the package to the revocation: no digest was noted, and [the archive cannot be made again](../sequences-of-installs.md#wheels-from-a-folder-of-links) from what is installed. So exit 3 is not possible.

Exit 1 cannot be had without failing a project that holds nothing revoked. In an experiment, uv installed such a wheel, and then the same wheel with a zip comment, which has another digest.
The two `site-packages` differed only in the timestamp in `uv_cache.json`, and in that file's hash in `RECORD`. So a rule that reads the environment fails both or neither.

Two rules were weighed and not built:

- Exit 1 where the installed `RECORD` differs from that of the catalog's wheel. The catalog has no `RECORD`, so the check would have to download every installed wheel, and it would fail each sound wheel that was built locally from an sdist.
- Exit 1 where `uv_cache.json` has a local file's timestamp. That fails every sound wheel from a folder of links, and misses what pip installs.
