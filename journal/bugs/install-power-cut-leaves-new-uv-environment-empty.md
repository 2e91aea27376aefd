# install-power-cut-leaves-new-uv-environment-empty

- **Found by:** an independent tester.
- **How it showed:** After a power cut, the next install went to uv, and exited 0 with empty files.
- **Cause:** A new environment's `pyvenv.cfg` and scripts were not synced.
- **Fix:** They are synced before they go into place.
- **Cost:** One sync for each of those few files. The time was not measured.
- **Test:** tests/install/test_whole_or_undone.py::test_a_new_environment_is_repaired_after_a_power_cut
- **Attempt to break:** An independent tester only read it.
