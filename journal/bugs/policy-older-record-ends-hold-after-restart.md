# policy-older-record-ends-hold-after-restart

An independent tester found it. After a restart of intake, a cache's older copy of an advisory ended the policy's hold.

Such a record is marked as partial, which only malware's holds heeded. Now it can only add to a severity, and keeps the saved date. So can a record with a package that cannot be read.

Test: `test_an_older_record_ends_no_hold_after_a_restart_of_intake` in `tests/policy/test_faults.py`.
