# run-small-differences-break-scripts

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `set -u` failed on `$no_proxy`, `go env -w GOCACHE` was ignored, and `bunx` changed `TMPDIR`.
- **Cause:** The baseline unset the first and outranked the second. The third kept an older bunx's tools where a stop
  reaches them.
- **Fix:** An exemption is emptied, Go's own setting counts, and bunx's tools are judged where they are
  ([design](../what-is-handed-on.md)).
- **Test:** tests/installers/test_own_connections.py::test_a_list_of_exemptions_stays_defined_and_its_value_is_kept and
  tests/installers/test_handed_on.py::test_what_an_older_bunx_keeps_in_the_temporary_folder_is_erased_once_it_is_stopped.
  No older Bun was run.
- **Cost:** Each `bunx` lists the temporary folder.
- **Attempt to break it:** an independent tester ran `set -u` with an empty `no_proxy`, and found nothing. Go's cache and bunx were not tried.
