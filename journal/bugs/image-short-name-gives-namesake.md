# image-short-name-gives-namesake

- **Found by:** an independent tester
- **How it showed:** With `app` published here, a runtime's pull of `app` got a stranger's `library/app`.
- **Cause:** Only the name with `library/` was compared.
- **Fix:** `namesakes` gives every name that a runtime may have meant.
- **Cost:** Publishing `nginx` here ends pulls of Docker Hub's by tag.
- **Test:** tests/images/test_pull_through.py::test_a_short_name_is_the_companys_too_also_without_intake
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
