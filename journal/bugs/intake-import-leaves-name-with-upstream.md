# intake-import-leaves-name-with-upstream

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** An import exited 0, and pip then took a stranger's package of an imported name.
- **Cause:** A file admitted from upstream counted as here already.
- **Fix:** A file is skipped only if its project is internal. Otherwise the authority refuses it, and the import names it and exits 1.
- **Test:** `tests/intake/test_own_names.py::test_an_import_names_a_file_whose_project_stays_with_its_upstream`
- **Cost:** One lookup for each project that has a file to skip.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
