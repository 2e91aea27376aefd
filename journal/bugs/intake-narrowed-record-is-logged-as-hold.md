# intake-narrowed-record-is-logged-as-hold

- **Found by:** an independent tester of the core
- **How it showed:** When a feed narrowed a record, `keel log` listed the freed files under "hold".
- **Cause:** A line was named after its op, and not after what became of each file.
- **Fix:** The files that an advisory's change frees get a line "release".
- **Test:** tests/stops/test_overlaps.py::test_the_log_calls_it_a_release_when_a_record_no_longer_names_a_version
- **Cost:** None known.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
