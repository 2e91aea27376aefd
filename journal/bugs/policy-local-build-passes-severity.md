# policy-local-build-passes-severity

An independent tester found it. An advisory on 2.5.1 did not make the policy refuse 2.5.1+cpu.

`covers` dropped a local label only for malware advisories, and now does so for the policy too.

Test: `test_an_advisory_covers_the_local_builds_of_a_version` in `tests/policy/test_facts.py`.
