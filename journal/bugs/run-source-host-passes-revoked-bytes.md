# run-source-host-passes-revoked-bytes
- **Found by:** an independent tester of the fixes to the agent's proxy.
- **How it showed:** curl got revoked bytes from a source's host by asking for a range, with a stored gzip encoding, and by a redirect to another host.
- **Cause:** only answers with status 200 were hashed, and only as they were encoded. A redirect's target was an open host.
- **Fix:** the whole file is judged before a part goes out, the decoded bytes are judged too, and the target of a redirect is a source for that process. See [the design](../passing-on-requests.md).
- **Test:** tests/installers/test_passing_on.py::test_stopped_bytes_are_not_passed_on_in_another_form
- **Cost:** a second request for each range, and for an archive its whole download. A redirect's target is decrypted.
- **Attempt to break it:** an independent tester asked for ranges of revoked and valid files with curl, and found nothing. The encoding and the redirect were only read.
