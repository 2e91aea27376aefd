# run-target-upgrade-stays-refused

- **Found by:** an independent tester
- **How it showed:** After `pip install -U --target` had replaced a revoked version, it exited 3, and the valid files stayed denied.
- **Cause:** pip leaves the old .dist-info there.
- **Fix:** A .dist-info is passed over if each of its files that is still there has the hash that another version of its project records, and not the reverse. The files are hashed, since pip without `-U` adds the new description and keeps the old code. If a file of the old version is left, the refusal advises an empty folder.
- **Cost:** The files of a project with two descriptions are hashed. Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_an_upgrade_repairs_a_target_in_which_pip_leaves_the_old_description
- **Attempt to break:** An independent tester tried it, and it held.
