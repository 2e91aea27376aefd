# maven-deleted-files-are-not-held

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** A Maven folder, a jar and a Go version were deleted under unchanged lists, and all 3 were still delivered.
- **Cause:** Only versions that a list left out were asked for.
- **Fix:** Each look asks for admitted files, in turn. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_takedowns.py::test_files_that_are_deleted_under_a_list_that_names_them_are_held`
- **Cost:** Four HEAD requests and a whole list at each look, and one for each admitted file after a start. A project with N admitted files takes up to N/4 looks. Not measured.
- **Attempt to break it:** An independent tester upgraded from 0.3.0 with snapshots, classifiers, pseudo-versions and a project without a list, then had upstream answer 404, 403 and 503 for everything. Nothing was wrongly held. One refused file hid other removals: maven-one-refused-file-hides-removals.
