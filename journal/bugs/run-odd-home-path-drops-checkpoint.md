# run-odd-home-path-drops-checkpoint

- **Found by:** an independent tester of `keel run`.
- **How it showed:** With `%2F`, a colon or an apostrophe in `KEEL_HOME`, Maven or uv below a script took a revoked package.
- **Cause:** Java read the leased file's path as a URL, a colon split lists of folders, and the quote was not escaped.
- **Fix:** Such a JVM waits at the leased library ([the design](../builds-that-escape.md)). The colon and the quote were mended in `keel run` itself.
- **Test:** tests/installers/test_jvm_jobs.py::test_maven_is_vetted_with_an_escape_in_the_path_of_keels_home, for Java; not seen to fail without the fix.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
