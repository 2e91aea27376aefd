# restrict-deleted-twin-opens-bytes

An independent tester found it. A restricted file that was also published under an open name stayed open by its digest after that name was deleted.

`may_fetch` counted every entry that had ever been admitted. Now a deleted or dropped entry opens neither its bytes nor its attachments.

Test: `test_a_deleted_copy_under_an_open_name_opens_nothing` in `tests/cluster/test_restrict.py`.
