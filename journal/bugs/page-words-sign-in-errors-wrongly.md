# page-words-sign-in-errors-wrongly
- **Found by:** an independent tester of the page.
- **How it showed:** a provider that was down gave the address of an `SSLContext` object, and a withdrawn token "That token is not
  valid".
- **Cause:** aiohttp's own text was passed on, and every 401 had one wording.
- **Fix:** a failed connection is worded as keel's other ones are, and a 401 after a good sign-in says that the token was withdrawn or
  has expired.
- **Test:** `tests/incident/test_page_claims.py::test_a_withdrawn_token_is_called_so`. The provider's case is in
  `tests/signin/test_people.py`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
