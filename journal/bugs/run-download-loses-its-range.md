# run-download-loses-its-range

- **Found by:** an independent tester.
- **How it showed:** A download in two parts saved twice the bytes, with exit 0.
- **Cause:** The proxy dropped Range and Accept-Encoding to hash an archive.
- **Fix:** Both are kept, and the whole is judged apart. See [the design](../streamed-downloads.md#when-the-proxy-leaves-it-to-the-gate).
- **Test:** tests/installers/test_other_traffic.py::test_a_download_keeps_its_range_and_its_encoding
- **Cost:** A part of an archive that the proxy reads also costs a download of the whole.
