# policy-denied-licence-passes-beside-another

An independent tester found it. `BSD and GPLv2 and Public Domain` and `GPL-2.0-with-classpath-exception` passed a denial of GPL-2.0.

A text with an unknown part was read as its first licence alone. Now all that a text names are needed, unless it offers a choice, and SPDX's older ids with an exception count as their licence.

Test: `test_a_licence_is_denied_however_it_is_stated` in `tests/policy/test_facts.py`.
