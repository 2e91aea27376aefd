# authority-migration-from-2-never-ends

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With 80,000 files in a project that advisories named, no write was ever saved after the upgrade.
- **Cause:** The pass could pause only between projects. One step outlasted the leader's term, and the next leader began it again.
- **Fix:** It pauses inside a project, and judges only held files. The file's key is a setting of its own, because 0.3.0 would skip the rest of the project if its cursor stood inside one.
- **Test:** `tests/migration/test_large_project.py::test_no_version_takes_all_of_it_and_every_held_file_stays_held`
- **Cost:** One more setting in a catalog whose pass has paused there. Earlier releases ignore it.
- **Attempt to break it:** An independent tester read the change and ran its script again, which passed. No other input was tried.
