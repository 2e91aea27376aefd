# run-outage-takes-own-files-for-downloads

**[Narrowed](../bugs/run-outage-takes-own-files-for-downloads.md)** to a file with the same bytes as a download that may hold a command, and to files beside a downloader whose words do not give its files' names.

The gate pauses no write, so it cannot tell such a file from the download's copy in `curl URL | tee f; . ./f`. Passing over all small files would let a short script run.
