# policy-project-waiver-covers-nothing

An independent tester found it. A waiver of a project freed only the versions that had been admitted, since a licence that was read later counted as a later objection.

A waiver now has its time, and the policy the version of its licences. It covers the licence of each file that upstream had then, under the rule that was in force then.

Test: `test_a_projects_waiver_covers_the_licence_of_what_upstream_has_now` in `tests/policy/test_commands.py`.
