# page-hold-follows-moved-tag

- **Found by:** an independent tester
- **How it showed:** A tag moved while the form was open. The page held the fix, and the bad image stayed.
- **Cause:** The page sent the tag, and the replica read it at that moment.
- **Fix:** The form keeps the digest that was shown when it was opened, names it, and sends it. A tag that is sent all the same is refused if it has moved since the version that the page showed.
- **Cost:** None known.
- **Test:** tests/images/test_page_holds.py::test_a_tag_that_moves_while_the_form_is_open_takes_no_hold_along
