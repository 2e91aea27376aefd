# access-withdrawn-token-keeps-download

- **Found by:** an independent tester of the operator's tools
- **How it showed:** A download of 60 MB went on to its end after its token had been withdrawn.
- **Cause:** Only feeds and links were watched.
- **Fix:** Blobs, batches, fetches and catalogs are watched too ([design](../what-an-older-copy-may-decide.md#answers-that-have-begun)).
- **Test:** tests/cluster/test_open_downloads.py::test_a_download_is_cut_when_its_token_is_withdrawn
- **Cost:** An entry in a set for each request. Not measured.
- **Attempt to break it:** An independent tester kept three slow downloads of 64 MiB open through a withdrawal, a new
  root, a resend and a replica's new key. Only the withdrawn token's was cut. Short-lived tokens, feeds and catalog
  copies were only read.
