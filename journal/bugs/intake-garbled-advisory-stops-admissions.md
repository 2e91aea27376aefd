# intake-garbled-advisory-stops-admissions

- **Found by:** a review of the specifications
- **How it showed:** One record that could not be parsed kept a new cluster from admitting anything.
- **Cause:** It counted as one whose address fails, and which might yet arrive.
- **Fix:** A record that arrives garbled, and that `all.zip` lacks too, no longer keeps a reading from counting. Only the projects whose names are in its text stay unavailable. Another page, such as a proxy's, still counts as a failure.
- **Test:** tests/intake/test_records.py::test_a_garbled_record_keeps_out_only_what_it_names
