# access-only-replicas-token-cannot-be-replaced

- **Found by:** an independent tester of the operator's tools
- **How it showed:** The upgrade's step 7 could not be done with one replica.
- **Cause:** A replica's token was replaced only with its machine, which the only replica cannot be.
- **Fix:** `keel token withdraw node:NAME` replaces it, as it does intake's. A replica's data is now set aside only if
  both its key and its token are new.
- **Test:** tests/cluster/test_membership.py::test_the_only_replicas_token_can_be_replaced
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
