# report-check-judges-other-registry-by-name

- **Found by:** an independent tester of 0.4.0
- **How it showed:** A lockfile with a revoked tarball from another registry passed.
- **Cause:** The locked SHA-512 was never compared with anything.
- **Fix:** Such a tarball is judged by its bytes if npm's cache has them, and the check is otherwise incomplete (exit 1). See [the design](../what-the-check-knows.md).
- **Test:** `tests/intake/test_check_origins.py::test_a_tarball_from_another_registry_is_judged_by_its_bytes_or_named`
- **Cost:** A project with such packages needs `--allow-unknown-files`.
- **Attempt to break it:** An independent tester tried four kinds of hash and none, with an edited version, a failing upstream and another registry, and found [hashes that were not compared](report-check-clears-hash-it-did-not-compare.md).
