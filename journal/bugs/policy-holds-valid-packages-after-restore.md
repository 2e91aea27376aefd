# policy-holds-valid-packages-after-restore

- **Found by:** an independent tester
- **How it showed:** After a restore, each file whose bytes the leader lacked was held: "its licence cannot be read yet".
- **Cause:** Every restore read all licences again.
- **Fix:** They are read again only if the denied licences have changed. A file that is judged again for its age or a grace keeps its verdict while it cannot be read.
- **Test:** tests/policy/test_restores.py::test_a_restore_holds_no_file_whose_bytes_are_away
