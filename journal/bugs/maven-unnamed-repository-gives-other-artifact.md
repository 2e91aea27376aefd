# maven-unnamed-repository-gives-other-artifact
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `com.vendor.parser:parser` was answered with the jar of `parser:parser` while the vendor's repository
  answered 503.
- **Cause:** the agent guesses where the address of an unnamed repository ends, and a failure counted as agreement.
- **Fix:** a guessed name must be confirmed by that repository's bytes, even if it is published here. See [the
  design](../vouching-for-namesakes.md).
- **Test:** tests/maven/test_other_repositories.py::test_the_end_of_a_group_is_not_taken_for_another_artifacts
- **Cost:** An index that is no upstream must be up for a machine's first install of each project.
- **Attempt to break it:** an independent tester only read the change to the agent, and found nothing that bears on this bug.
