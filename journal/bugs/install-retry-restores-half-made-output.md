# install-retry-restores-half-made-output

- **Found by:** an independent tester.
- **How it showed:** Under pnpm, a script wrote a stub into a hidden folder and failed once. keel tried again, replaced the good output with the stub, and said "Verified".
- **Cause:** The fix of install-script-meets-unrecorded-output saved the folder only after the failed run had written to it, and then preferred the saved one.
- **Fix:** A folder is set aside only if it holds what it held before the failed run. If there is none, the install fails, and the next one runs the script again. Keeping the second run's output instead would have moved away anything that a person had put there.
- **Cost:** Hidden folders that keel has no record of are read before the scripts run (not measured). A script that changes such a folder and then fails because it exists gets no second try.
- **Test:** tests/install/test_pnpm_builds.py::test_what_a_failed_script_has_half_made_is_not_put_back
- **Attempt to break:** An independent tester only read it.
