# intake-repeated-id-drops-record

- **Found by:** an independent tester
- **How it showed:** A feed had a record and, further down, its earlier, withdrawn form. The package was not held.
- **Cause:** The two dates were compared as text, without fractions or time zones, and the last won a tie.
- **Fix:** They are compared as times, by the function that compares one reading with the next. In a tie, a form that holds wins.
- **Cost:** None.
- **Test:** `tests/intake/test_osv.py::test_only_a_newer_form_in_the_same_feed_withdraws_a_record`
- **Attempt to break:** An independent tester read the change and saw its test fail without it, and tried no other input.
