# policy-short-go-bound-refuses-fixed-versions

An independent tester found it. A Go advisory that was fixed in `1.2` or `1.02.3` made the policy refuse every later release, with no alert.

Such a bound was no version, so the range had no end. It is now filled in. A bound that is still not understood raises an alert while the policy goes by severities.

Test: `test_a_short_bound_is_filled_in_and_an_odd_one_is_named` in `tests/policy/test_facts.py`.
