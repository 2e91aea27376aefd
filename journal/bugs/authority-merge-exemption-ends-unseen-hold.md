# authority-merge-exemption-ends-unseen-hold

- **Found by:** an independent tester
- **How it showed:** A file was released from an old hold that a restore had brought back. After a late merge it installed, despite a newer hold for malware that nobody had released.
- **Cause:** The merge kept every exemption that was later than the other history's hold, though it was made without knowing of that hold.
- **Fix:** An exemption ends if the other history has a person's wider hold that is active and unshared. The model of `test_merged_holds.py` had the same mistake, and now has this rule. A first version spared an exemption whose leaf was equal in both histories. One of 900 seeds showed that two can be equal by chance; without that exception 2,000 pass.
- **Cost:** If both histories have held a project and exempted the same version, someone must release that again. The merge lists it.
- **Test:** `tests/authority/test_merged_holds.py::test_an_exemption_is_from_no_hold_that_it_has_not_seen`
- **Attempt to break:** An independent tester tried it, and it held.
