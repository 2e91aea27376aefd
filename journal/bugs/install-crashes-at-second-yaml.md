# install-crashes-at-second-yaml

- **Found by:** the existing tests, once a fix had the tree read again after pnpm.
- **How it showed:** `keel install --no-agent` died of SIGSEGV now and then, after pnpm had run.
- **Cause:** The YAML library crashes when it is used after the thread that loaded it has ended. Five threads in turn show it without any of keel's code.
- **Fix:** It is loaded by the main thread, or by one that never ends.
- **Cost:** One idle thread.
- **Test:** tests/ecosystems/test_yaml_threads.py
- **Attempt to break:** An independent tester tried it, and it held.
