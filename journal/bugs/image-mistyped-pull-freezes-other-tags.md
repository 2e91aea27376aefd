# image-mistyped-pull-freezes-other-tags

- **Found by:** an independent tester
- **How it showed:** After one failed pull, every known tag stayed old for 10 s.
- **Cause:** Any failure put off all revalidation.
- **Fix:** Only a revalidation that gets no answer puts off the next.
- **Cost:** not measured
- **Test:** tests/images/test_pull_through.py::test_a_failed_pull_keeps_no_other_tag_old
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
