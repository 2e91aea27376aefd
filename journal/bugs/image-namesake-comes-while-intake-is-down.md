# image-namesake-comes-while-intake-is-down

- **Found by:** an independent tester
- **How it showed:** A stranger's tag from before the name was published here was served while intake was down.
- **Cause:** Only intake removed it, at the next pull.
- **Fix:** The agent proves that the name is not published here, for tags and their lists.
- **Cost:** One more proof for each pull of an upstream's tag. Not measured.
- **Test:** tests/images/test_pull_through.py::test_a_short_name_is_the_companys_too_also_without_intake
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
