# stop-changed-advisory-frees-spared-copy

- **Found by:** the property in `tests/authority/test_holds.py`, under other seeds than its own
- **How it showed:** A file was revoked without its bytes, since a package published here had them too, or since they were learnt later. A new advisory about that file
  held no copy of it, and a copy that was held went free when its advisory was reworded.
- **Cause:** Such a file counts as shared, and passed on to its bytes only the very holds that they had already.
- **Fix:** It passes on every advisory's hold. Those spare what is published here anyway.
- **Cost:** A copy that is held for a late digest and named by an advisory needs `keel review --release` as well as `keel release`.
- **Test:** `tests/authority/test_holds.py::test_a_copy_stays_held_when_the_advisory_of_a_spared_file_changes`, and the one before it
- **Attempt to break:** An independent tester read the change and saw its test fail without it, and tried no other input.

The property in `tests/intake/test_rules.py` also failed under other seeds, and was wrong: it forbade an advisory to end a hold that it had placed before the name was published here.
It now allows that, and no longer lets one advisory change another's claimed hold.
