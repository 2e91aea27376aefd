# maven-refused-repository-is-passed-over
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** the agent refused the team's address, and Maven took the stranger's jar from Central, with exit 0.
- **Cause:** only the refusal of a listing was remembered.
- **Fix:** the refusal of a file lasts too, for the project at every other address. See [the
  design](../vouching-for-namesakes.md).
- **Test:** tests/maven/test_other_repositories.py::test_a_refusal_is_not_passed_over_for_the_next_repository
- **Cost:** a build that names a dead repository first is refused, where plain Maven goes on.
- **Attempt to break it:** an independent tester only read the change to the agent, and found nothing that bears on this bug.
