# page-calls-pasted-refusal-not-stopped

- **Found by:** an independent tester
- **How it showed:** A pasted refusal matched nothing, or opened a version with a colon as not stopped. A layer that went with a revoked image had "no revocation", in `keel review` too, and its first 12 digits matched nothing.
- **Cause:** The search knew none of keel's own lines. A dropped layer has no entry and no tombstone, so that a fix can bring it again.
- **Fix:** The search takes the subject of a refusal, or the first package URL or digest in a sentence. A blob that only revoked manifests have is shown as revoked with them, as a pull is told.
- **Cost:** None known.
- **Test:** tests/images/test_page_references.py::test_a_pasted_refusal_leads_to_its_revocation and ::test_what_went_with_a_revoked_image_is_not_called_unknown
