# mirror-too-many-roots-stop-everything

- **Found by:** an independent tester of the mirrors
- **How it showed:** From root 258 on, every replica answered 400 to a mirror that connected again.
- **Cause:** A message held at most 256 roots, and a mirror showed a replica all of them.
- **Fix:** There is no limit by number, and a mirror sends only the roots that the replica lacks. See [the design](../replicas-that-differ.md).
- **Test:** `tests/cluster/test_many_roots.py::test_mirrors_and_machines_follow_hundreds_of_roots`
- **Cost:** A second request to a replica that lacks roots or runs 0.3.0. A new mirror still needs all roots to fit into 8 MiB.
- **Attempt to break it:** An independent tester read the change and ran its script again, which passed. No other input was tried.
