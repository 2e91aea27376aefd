# publish-sent-again-undoes-deletion

- **Found by:** an independent tester
- **How it showed:** A publish whose answer was lost was sent again, and put back a file that had been deleted meanwhile.
- **Cause:** Plain publishes keep no progress, since a file was once added only once.
- **Fix:** A resent publish leaves a deleted file alone if the log shows it published since the first attempt.
- **Test:** tests/deleting/test_faults.py::test_a_publish_that_is_sent_again_leaves_a_later_deletion_alone
