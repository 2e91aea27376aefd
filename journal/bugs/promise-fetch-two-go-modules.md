# promise-fetch-two-go-modules

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Two Go modules at v1.0.0 could not be fetched together.
- **Cause:** Only npm's names were told apart.
- **Fix:** Where names clash, the percent-encoded project comes first.
- **Test:** tests/client/test_odd_machines.py::test_files_of_one_name_are_told_apart_by_their_projects
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
