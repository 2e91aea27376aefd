# authority-repeated-revocation-names-early-version

- **Found by:** an independent tester of the core
- **How it showed:** Just after a large revocation, a repeat of one target named the version before, so `--wait` called a lagging mirror up to date.
- **Cause:** The search for the version that wrote a leaf does not see pending revocations.
- **Fix:** While any are pending, a write that changes nothing names the current version.
- **Test:** `tests/stops/test_deferral.py::test_a_repeated_revocation_names_no_version_that_lacks_its_pending_entry`, which failed without the fix.
- **Cost:** Meanwhile a resent write can name a later version than its first attempt made.
- **Attempt to break it:** Another tester saw the test fail without the fix, and ran the finder's script: all three repeats named the list's own version. By reading, the change can only name a later version. Nothing was found.
