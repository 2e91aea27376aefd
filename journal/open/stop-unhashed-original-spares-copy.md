# stop-unhashed-original-spares-copy

An advisory names a release that upstream deleted before intake saw it. Another name has the same bytes, and their metadata does not name the original.

No fix is possible from what keel can see. Take two histories: in one the deleted file had the copy's bytes, and in the other it had different ones.
The feed, the upstream and the catalog give the same answers in both. So a rule that stops the copy in the first stops an innocent package in the second.
Only a digest from another source tells them apart, and `keel revoke sha256:` takes that.
