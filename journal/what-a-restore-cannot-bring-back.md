# What a restore cannot bring back

A restore merges the mirrors' catalogs so that it loses no revocation. So the result names files, manifests and pages from after the
backup, whose bytes may be nowhere. An independent tester found four bugs with that cause, and two others beside them.

Dropping those entries would end all four, and was rejected: a mirror's cache or an absent replica may still have the bytes, and the
name would be free for other bytes.

## Import

The catalog cannot say whether bytes exist, and a mirror's cache says nothing of the authority. Uploading everything again would
make each resumed import as long as the first. A preview of a publish already lists what the leader lacks, so the import sends one for
the files that it would skip. One rejected file voids a preview, so it is halved until that file is alone. A lost file is sent without
tags or a notice, since the catalog has kept those.

## A damaged catalog in the backup

Going on with whatever catalog answers would lose revocations if that mirror is older than the backup. The damaged catalog cannot be
asked for its version, so `origin.json` records it, and an older catalog is refused. A catalog of another history with a higher
version cannot be told apart, so the restore says which version it took instead. It never writes to the backup.

## A new admin token

`resend` cannot fall back on the old token: the folder keeps only its id. The new token's grant is in the folder's `node.toml` files,
so the way back in is to copy them out.
