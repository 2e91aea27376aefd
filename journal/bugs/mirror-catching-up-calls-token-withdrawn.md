# mirror-catching-up-calls-token-withdrawn

- **Found by:** an independent tester
- **How it showed:** A mirror with a new disk answered 401 to issued tokens, and installs exited 1 at once.
- **Cause:** It looked the token up in its old catalog before it asked whether it was serving.
- **Fix:** A node that is catching up says so before it judges a token. On the routes that work meanwhile, a mirror says so for a token that it does not know.
- **Test:** tests/mirror/test_returning.py::test_an_empty_mirror_calls_no_token_withdrawn
- **Cost:** A wrong token gets 503 from such a node, and 401 only later.
