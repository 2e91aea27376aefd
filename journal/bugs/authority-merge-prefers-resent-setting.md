# authority-merge-prefers-resent-setting

- **Found by:** an independent tester
- **How it showed:** A setting that `keel admin resend` had repeated won over a later one.
- **Cause:** The merge went by the time of the line, and not by the date saved beside the setting.
- **Fix:** A setting and its date are merged in one step, by the date.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_a_resent_setting_keeps_its_first_date
- **Attempt to break:** An independent tester only read it.
