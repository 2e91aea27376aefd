# restrict-publisher-opens-bytes-by-digest

A review of restricted names found it. The leader asked for no upload of bytes that it had, so a publish that named a restricted file's digest and size under an open name opened that file.

Refusing such publishes would refuse valid work, since two teams' images often share a layer. Now the leader remembers which token has uploaded which closed bytes, and calls them lacking for any other token that may not read them.
It costs such a publisher one upload, and another if the leader changes meanwhile.

Test: `test_a_publisher_opens_restricted_bytes_only_by_having_them` in `tests/cluster/test_restrict.py`.
