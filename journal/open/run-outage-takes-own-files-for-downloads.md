# run-outage-takes-own-files-for-downloads

It came with [the fix](../bugs/run-outage-runs-revoked-download.md) that keeps downloads from running in an outage. `_Writer.files` takes each file with a new ctime in curl's folder for its download, and `Unjudged.has_download` goes by the digest alone.
The test shows the second, and the tester saw both.

The tester proposed to note only the files that curl's or wget's words name, and not to compare what a shell only reads with the digests of streams. That was not tried.
