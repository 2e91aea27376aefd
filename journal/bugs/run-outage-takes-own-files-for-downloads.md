# run-outage-takes-own-files-for-downloads

- **Found by:** an independent tester
- **How it showed:** In an outage, a script that was written beside a running `curl -o /dev/null` was refused from then on. A shell could not read its own file with "ok" in it, once a server had answered "ok".
- **Cause:** Each new file in a downloader's folder was noted as a download, and downloads are known by digest alone.
- **Fix:** All those files are still judged, but only the ones that curl's or wget's words can name are noted. A shell may read one short line of plain words that names no command. [Some cases are left](../open/run-outage-takes-own-files-for-downloads.md).
- **Test:** tests/installers/test_not_known.py::test_in_an_outage_own_files_are_not_taken_for_downloads
- **Cost:** None known.
