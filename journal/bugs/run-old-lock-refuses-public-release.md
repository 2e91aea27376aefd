# run-old-lock-refuses-public-release

- **Found by:** an independent tester
- **How it showed:** After a project went back from a patched wheel to the public release of that version, `keel run -- uv sync` got 404. It came with the fix of [install-lockfile-admits-namesake](install-lockfile-admits-namesake.md).
- **Cause:** The old lockfile's hash was a condition of the admission, although uv was locking again.
- **Fix:** uv asks for a listing only when it locks again, so the condition ends with that.
- **Test:** tests/intake/test_conditions.py::test_uv_goes_back_from_a_patched_wheel_to_the_public_release
- **Cost:** None known.
