# image-index-revoked-unread

- **Found by:** the author of the feature
- **How it showed:** An upstream's index was revoked as `sha256:HEX` before anyone had pulled it. Its tag was refused, but its platforms were served by their own digests.
- **Cause:** Intake fetched nothing that was stopped, so the catalog never learnt what the index has.
- **Fix:** When a tag leads to a revoked digest, intake reads it, and the leader records its contents without its bytes. The platforms are held, and not revoked, since no write of intake may revoke.
  An index that no upstream's tag leads to is still not read, which is the known issue `image-unread-index-spares-platforms`.
- **Test:** tests/images/test_pull_through.py::test_an_index_that_was_revoked_unread_holds_its_platforms_once_a_tag_names_it
