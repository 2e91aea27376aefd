# operator-deployed-cluster-cannot-gain-intake

- **Found by:** an independent tester
- **How it showed:** `keel up --upstream` on a deployed cluster asked for `--offline`, which it does not have.
- **Cause:** Only `keel up` added intake.
- **Fix:** `keel deploy --apply`, which `keel up` now names. See [the design](../applying-a-topology.md).
- **Test:** tests/cluster/test_apply.py
