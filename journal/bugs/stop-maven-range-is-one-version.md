# stop-maven-range-is-one-version

A review of the specifications found it. `1.0-1.5` and `1.0..1.5` were taken for one version, since Maven allows nearly any. npm's `1.0.0-1.5.0` is a valid prerelease, too.

A text with `..`, or with two dotted numbers in rising order around a dash, is now refused as ambiguous. A package URL still names such a version.

Test: `test_what_is_ambiguous_is_named` in `tests/stops/test_lists.py`.
