# page-keeps-outdated-result
- **Found by:** an independent tester of the page.
- **How it showed:** a green "held." stayed under "allowed" after a colleague had released the hold.
- **Cause:** the result of the viewer's own write was kept as it was until the address changed.
- **Fix:** the line has its time, and is green only while the catalog agrees with it.
- **Test:** `tests/incident/test_page_claims.py::test_the_result_of_a_hold_is_dated_and_green_only_while_it_stands`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
