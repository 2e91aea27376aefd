# check-passes-linked-namesake-wheel

Found in a review of the manual's caveats. uv, without keel, installs a wheel from a folder of links. The catalog lists other bytes under that name and version. The wheel's digest is revoked, and the wheel
is deleted from the folder. `keel check` takes the installed package for the catalog's file, and exits 0.

Nothing can tie the package to the revocation: no digest was noted, and [the archive cannot be made again](../sequences-of-installs.md#wheels-from-a-folder-of-links) from what is installed. So exit 3 is not possible.

Exit 1 cannot be had without failing a project that holds nothing revoked. In an experiment, uv installed such a wheel, and then the same wheel with a zip comment, which has another digest.
The two `site-packages` differed only in the timestamp in `uv_cache.json`, and in that file's hash in `RECORD`. So a rule that reads the environment fails both or neither.

## The attempt that failed

With [this patch](check-passes-linked-namesake-wheel.patch), the check exits 1 where the installed `RECORD` has a file that the catalog's wheel lacks. The expected failure then passed, and so did pip's install of the listed wheel.
But a sound environment exited 1, where `pip install --no-binary` had built the listed sdist into other files than the wheel's. The check also has to download up to 4 MiB of each installed wheel.

Not built: comparing only releases without an sdist, which would narrow the bug; and exit 1 where `uv_cache.json` has a local file's timestamp, which fails every sound wheel from a folder of links, and misses what pip installs.
