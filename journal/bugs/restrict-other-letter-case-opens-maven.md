# restrict-other-letter-case-opens-maven

An independent tester found it. With `maven/com.acme` restricted and an upstream that ignores case, any token got the jar as `com.Acme`.

Names were compared as spelled. Now a name must be readable both as spelled and in lower case. Lowering the stored prefixes would have been simpler, but mirrors of 0.6.0 would then stop enforcing a prefix with capitals,
and a right to `Pay/` would open a separately restricted `pay/`. Placeholders are laid for each spelling that the catalog has. For a prefix that was restricted before the upgrade, lift and restrict it again if it has projects in another case.

Test: `test_no_other_spelling_of_a_name_is_open` in `tests/authority/test_restricting.py`.
