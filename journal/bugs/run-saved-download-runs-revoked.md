# run-saved-download-runs-revoked

- **Found by:** an independent tester
- **How it showed:** A revoked script that the command had saved ran by `. FILE`, `bash < FILE` and `bash -euo pipefail FILE`.
- **Cause:** curl's files were judged only at the next start, and only an interpreter's first plain word was taken for its script.
- **Fix:** The gate hears of each new file that a shell opens, and of any program's while a download has yet to be judged. At an interpreter's start it judges each word that may be the script, and the input.
- **Test:** tests/installers/test_other_sites.py::test_a_saved_script_without_a_first_line_is_judged_however_it_is_read
- **Cost:** A verdict for each such file of up to 16 MiB.
