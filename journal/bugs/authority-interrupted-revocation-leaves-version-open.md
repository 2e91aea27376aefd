# authority-interrupted-revocation-leaves-version-open

A review of the journal found this admitted in [an earlier note](authority-interrupted-revocation-halves-versions.md). It does not repeat in 0.6.0.
A large revocation saves a mark for each version with its first tombstone, and the next leader closes those versions.
tests/stops/test_interrupted_log.py::test_an_interrupted_revocation_closes_the_versions_that_it_named shows that.
