# maven-snapshot-classifier-with-dots

- **Found by:** a trial of other registries' public bug reports and specifications.
- **How it showed:** Maven never found a snapshot's classifier `gtk.linux.x86_64`.
- **Cause:** The page guessed where the classifier ends.
- **Fix:** It lists every way to split the name, and all lead to the same file. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_a_snapshots_classifier_may_have_dots
- **Cost:** A few more lines in that page.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
