# golang-publish-takes-zip-that-go-refuses

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A zip with `s.go` and the same name with a long s was published, and Go refused it.
- **Cause:** Names were compared in lower case.
- **Fix:** They are folded letter by letter, as Go does. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/golang/test_modules.py::test_a_zip_that_go_would_not_unpack_is_rejected
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
