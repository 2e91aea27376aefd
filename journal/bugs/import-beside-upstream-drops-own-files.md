# import-beside-upstream-drops-own-files

- **Found by:** an independent tester
- **How it showed:** `keel import --beside-upstream` skipped every file whose version upstream had too, and exited 0. A private project with one CI build lost its releases to a public namesake.
- **Cause:** Only versions were compared, and only those among a folder's first 1,000 files.
- **Fix:** Intake gives the digests of upstream's files, and admits none. A name is decided from all of a project's files: see [own builds](../own-builds-beside-upstreams.md#what-a-copy-is).
- **Test:** tests/intake/test_own_builds.py::test_an_import_takes_only_the_same_bytes_for_upstreams, and test_a_name_is_decided_by_all_of_a_large_folder
- **Cost:** A folder's files are read twice if upstream may have their name. Intake downloads a file of which upstream states no SHA-256. It takes an upgraded intake node.
