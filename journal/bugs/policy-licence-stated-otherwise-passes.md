# policy-licence-stated-otherwise-passes

An independent tester found it. Denied licences passed when they were stated in other ordinary ways.

These are now read: lists with commas, semicolons or `&`, an id with spaces, Creative Commons' names, more of PyPI's classifiers, a notice after copyright lines, npm's `name` and `url`, and a POM's `${property}`, also from a parent or a child.
A classifier such as "Freely Distributable" no longer counts as another choice. Where `License` and the classifiers contradict each other, both count. After an upgrade the leader judges all files again.

Tests: `test_a_licence_is_denied_however_it_is_stated` and the three after it, in `tests/policy/test_facts.py`.
