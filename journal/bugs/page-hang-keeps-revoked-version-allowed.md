# page-hang-keeps-revoked-version-allowed

An independent tester found it. While the gateway or the mirrors hung, the developers' page went on calling a revoked version allowed, with its install command.

Each renewal threw away the one before it, and the last answer had no age. The page now shows that age. After 30 s, or once the metadata behind the answer has expired, it calls no version allowed and shows no command.
The gateway also judges again if the catalog has changed while it read a README.

Test: `test_an_answer_that_cannot_be_renewed_calls_nothing_allowed` in `tests/gateway/test_page.py`.
