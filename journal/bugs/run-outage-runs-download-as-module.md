# run-outage-runs-download-as-module

- **Found by:** an independent tester
- **How it showed:** In an outage, a revoked file that curl had saved ran when Python or Node imported it, as `cat FILE | sh`, and when it was started under a name such as `.txt`.
- **Cause:** The gate asked about a new file only when it was started or a shell opened it, and a name of data exempted it even then.
- **Fix:** A name does not exempt a file that is started. While a saved download has had no verdict, the gate also asks when an interpreter opens a new module, or `cat` reads a new file for a shell. [Other readers are left](../open/run-outage-runs-download-as-module.md).
- **Test:** tests/installers/test_not_known.py::test_in_an_outage_a_download_is_not_loaded_as_a_module
- **Cost:** While such a download waits for its verdict, or lies on the disk and is stopped, the gate pauses each open. That was not measured.
