# run-reshaped-archive-download-runs-revoked

**[Narrowed](../bugs/run-reshaped-archive-download-runs-revoked.md)** to a part of an archive, and to bytes that are added to it after the download has begun. The gate knows a download only by its digest, and tar unpacks what it can before it complains.

0.6.0 refused these, since its proxy held each archive until it was whole. That made steady downloads time out and ranges wrong, and gave wget no archive at all, so it [was given up](../streamed-downloads.md#when-the-proxy-leaves-it-to-the-gate).
