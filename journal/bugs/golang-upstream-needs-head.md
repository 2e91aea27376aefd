# golang-upstream-needs-head

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** Nothing installed from a proxy that answers HEAD with 405 or 403.
- **Cause:** Files were looked for by HEAD alone.
- **Fix:** On 400, 403, 405 or 501 the same is asked by GET, and the body is not read.
  [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_addressed.py::test_an_upstream_need_not_answer_head
- **Cost:** A second request, and a closed connection, for each file of such an upstream.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
