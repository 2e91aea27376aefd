# gateway-two-proxies-give-http-links

- **Found by:** an independent tester
- **How it showed:** `X-Forwarded-Proto: https, http` gave links with http.
- **Cause:** The whole header was compared.
- **Fix:** Its first item counts, in any case.
- **Cost:** None known.
- **Test:** tests/gateway/test_gateway.py::test_listings_give_the_address_that_the_caller_used
- **Attempt to break:** An independent tester tried it, and it held.
