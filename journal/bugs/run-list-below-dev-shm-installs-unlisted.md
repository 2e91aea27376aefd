# run-list-below-dev-shm-installs-unlisted

- **Found by:** an independent tester
- **How it showed:** In a project below `/dev/shm`, a pip below `env -i` took an unlisted package from an address in its list, exit 0.
- **Cause:** Every path below `/dev/` was taken for a stream, and a stream for a list without addresses.
- **Fix:** `is_stream` follows the links and asks the kernel what the file is. A list that cannot be read beforehand now counts as one that may name an address: the new test showed the same leak through a pipe.
- **Cost:** A pip that has lost keel's variables is refused if its list comes from a pipe, also with `--no-index`.
- **Test:** tests/installers/test_unread_lists.py
