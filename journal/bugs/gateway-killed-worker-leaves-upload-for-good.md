# gateway-killed-worker-leaves-upload-for-good

- **Found by:** an independent tester
- **How it showed:** A worker that was killed during a PUT left `upload-*` in KEEL_HOME.
- **Cause:** Uploads went to a named file that nothing looked for later.
- **Fix:** The file has no name.
- **Cost:** None known.
- **Test:** tests/gateway/test_faults.py::test_a_killed_worker_leaves_no_upload
- **Attempt to break:** An independent tester tried it, and it held.
