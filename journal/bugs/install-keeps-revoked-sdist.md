# install-keeps-revoked-sdist

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A revoked sdist's package stayed under "Verified", and a refusal came after the wheels had changed.
- **Cause:** Locked sdists were left out of the verdict.
- **Fix:** They are judged with the wheels, from `uv.lock`, `pylock.toml` and requirements ([design](../what-may-stay-in-a-tree.md#scripts)).
- **Test:** `tests/install/test_existing_environments.py::test_a_locked_sdist_is_judged_before_anything_changes`
- **Cost:** A built package without a receipt is removed, and built again unless scripts are off.
- **Attempt to break it:** An independent tester ran sdists of `uv.lock`, `pylock.toml` and requirements with and without `--ignore-scripts`, but revoked none. A valid built package without a receipt is now removed by that option, which is [open](../what-may-stay-in-a-tree.md#still-open).
