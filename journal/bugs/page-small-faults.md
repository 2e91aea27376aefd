# page-small-faults

An independent tester found it. The table of installs overflowed a phone's screen. The developers' page called a restricted package held, kept a failed search, advised publishing a package that was only too young, showed no grace, and lost the focus.

That table now stacks like the others. The page names each state, shows the policy's warning, tries a failed request again, and keeps a list until the next has come.

Tests: `test_a_failed_search_is_tried_again_and_a_choice_keeps_the_focus` and `test_a_restricted_or_young_package_is_called_so` in `tests/gateway/test_page.py`, and `tests/incident/test_page_installs.py`.
