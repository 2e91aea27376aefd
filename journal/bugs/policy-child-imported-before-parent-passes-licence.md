# policy-child-imported-before-parent-passes-licence

An independent tester found it. A Maven release that was saved before its parent POM never got that parent's denied licence.

The leader now notes which files lack which parent, and judges them in the write that brings it. That note is in memory, so each new leader reads the POMs again, in the background, while `deny-licenses` is set.

Test: `test_a_release_is_judged_once_its_parent_pom_comes` in `tests/policy/test_faults.py`.
