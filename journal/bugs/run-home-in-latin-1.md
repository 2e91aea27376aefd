# run-home-in-latin-1
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** with a home folder whose name is no UTF-8, `keel run` said that the agent does not answer.
- **Cause:** the shims, which hold that path, were written as UTF-8.
- **Fix:** they are written in the file system's encoding.
- **Test:** tests/installers/test_run.py::test_a_home_whose_name_is_no_utf_8_works
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
