# stop-bracket-range-revokes-only-its-ends

An independent tester found it. `[1.1,]` in a vendor's list of Python packages revoked only 1.1, with exit 0.

Outside Maven, brackets only separated the versions of a list. Intervals are now read in every ecosystem. `[1.1,1.3]` could be a list of two there, and is refused unless its versions are quoted.

Tests: the cases with brackets in `tests/stops/test_lists.py` and `tests/stops/test_ranges.py`.
