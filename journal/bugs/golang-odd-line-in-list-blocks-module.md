# golang-odd-line-in-list-blocks-module

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** One branch's name in `@v/list` made the module unavailable.
- **Cause:** Every line had to be a version.
- **Fix:** Other lines are passed over. A page with no version at all, or one that starts as markup, is still no list.
  [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_addressed.py::test_a_line_that_is_no_version_is_passed_over
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
