# restrict-accepts-prefix-that-closes-nothing

An independent tester found it. `maven/com.acme.*` left the group `com.acme` open, and `npm/@ACME/` left `@acme` open.

Prefixes were compared letter by letter. The loose comparison of [restrict-other-letter-case-opens-maven](restrict-other-letter-case-opens-maven.md) ignores case, and gives each Maven group a last dot. Both prefixes now close what was meant.

Test: `test_no_other_spelling_of_a_name_is_open` in `tests/authority/test_restricting.py`.
