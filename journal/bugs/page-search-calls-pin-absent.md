# page-search-calls-pin-absent

An independent tester found it. The developers' page said "no such package" for a pin or a pasted refusal.

It searched only for the text as a part of a name. If that finds nothing, it now reads the text as the incident page does, and searches for those names.

Test: `test_a_pin_or_a_pasted_refusal_finds_its_package` in `tests/gateway/test_page.py`.
