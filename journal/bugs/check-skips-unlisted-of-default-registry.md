# check-skips-unlisted-of-default-registry

- **How it showed:** `keel check` exited 0 for a pnpm lockfile with revoked bytes, if the catalog lacked their name and the machine's default registry was no upstream.
- **Cause:** An exception, made for sound projects behind a caching proxy, let a hash pass that was compared with nothing.
- **Fix:** The exception is deleted, so the check is incomplete (exit 1). See [the design](../what-the-check-knows.md).
- **Cost:** Such a sound project exits 1 too, while the catalog lacks one of its packages.
- **Test:** tests/intake/test_check_origins.py::test_revoked_bytes_from_a_default_registry_that_is_no_upstream_do_not_pass
- **Attempt to break:** An independent tester tried it, and it held.
