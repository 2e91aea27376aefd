# install-refusal-without-metadata-files-exits-1

- **Found by:** an independent tester.
- **How it showed:** pip tried another version before a dependency demanded the revoked one. The install printed the refusal, but exited 1 if that dependency's upstream had no separate metadata files.
- **Cause:** The agent knew only the requirements in the metadata files that it had served, and pip had read the wheel.
- **Fix:** The agent also notes which wheels it has sent. If pip fails after it has tried another version of a stopped release, the agent reads their metadata, which intake has stored on admitting them.
- **Cost:** One more request to a mirror after such a failure, for at most 10 s. An install that succeeds only appends to a list.
- **Test:** tests/intake/test_check_as_install.py::test_a_requirement_that_pip_has_read_in_a_wheel_can_give_exit_3
- **Attempt to break:** An independent tester found `install-blames-revoked-of-unused-extra`. An independent tester saw exit 3 for a real conflict and 1 for another failure, and found `install-blames-revoked-of-unused-extra`.
