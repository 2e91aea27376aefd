# run-own-ca-dropped
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** with `CURL_CA_BUNDLE=company.pem`, curl trusted nothing but keel. A folder in `REQUESTS_CA_BUNDLE` was dropped too.
- **Cause:** the agent looked for the file from its own folder, and read only files.
- **Fix:** a path starts at the command's folder, and a folder gives the certificates that OpenSSL would find there. A bundle that does not exist
  still gives no trust, since the system's would be more than the user has named.
- **Test:** tests/installers/test_run.py::test_the_users_own_certificates_are_found_from_the_commands_folder
- **Cost:** none known.
- **Attempt to break it:** an independent tester tried the certificates of .npmrc, and found run-inline-ca-dropped, now fixed. It only read the change
  for curl's variables.
