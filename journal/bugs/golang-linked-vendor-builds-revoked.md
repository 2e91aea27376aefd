# golang-linked-vendor-builds-revoked

- **Found by:** an independent tester
- **How it showed:** Where `vendor` was a link to a folder of another name, `keel run -- go run .` built and ran a revoked module.
- **Cause:** The gate sees real paths, and knew the folder by its name.
- **Fix:** `modules.txt` alone marks such a folder.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_vendor_folder_is_judged_under_any_name
- **Attempt to break:** An independent tester tried it, and it held.
