# golang-takedown-by-403-is-not-held

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** A module that its proxy blocked with 403 went on building, with no hold.
- **Cause:** Only 404 and 410 were absence.
- **Fix:** For a project that came from there, Go's 403 and anyone's 451 are too, with a witness. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_takedowns.py::test_a_module_that_its_proxy_blocks_is_held_until_it_returns`
- **Cost:** A private proxy that takes away the right to one module causes a hold, until it gives it back.
- **Attempt to break it:** An independent tester upgraded from 0.3.0 with snapshots, classifiers, pseudo-versions and a project without a list, then had upstream answer 404, 403 and 503 for everything. Nothing was wrongly held. One refused file hid other removals: maven-one-refused-file-hides-removals.
