# policy-npm-ends-with-its-own-exit-code

The check of the promises found it. `keel run -- npm install NAME@VERSION` of a version that the policy holds exited 1, where the manual says 3.

The listing leaves such a version out, so npm fails by itself, and keel could tell only for pip that the version was needed. It now also tells from an exact version in the arguments or in package.json. A range that only stopped versions satisfy still ends with npm's code, and the refusal is printed.

Test: `test_a_denied_licence_is_refused_at_its_first_fetch` in `tests/policy/test_commands.py`.
