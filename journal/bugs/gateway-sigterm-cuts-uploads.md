# gateway-sigterm-cuts-uploads

- **Found by:** an independent tester
- **How it showed:** An upload that was arriving at SIGTERM failed.
- **Cause:** aiohttp's shutdown drops all data that arrives after it has begun.
- **Fix:** The worker closes its listener, waits up to 10 s for the requests under way, and only then shuts aiohttp down.
- **Cost:** None known.
- **Test:** tests/gateway/test_faults.py::test_sigterm_lets_an_upload_end
- **Attempt to break:** An independent tester tried it, and it held.
