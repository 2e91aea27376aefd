# restore-refused-where-backup-fits

A restore and the repair of missing blobs keep the reserve that is meant to stop new files.
0.6.0 did not have it. The test shows the restore.

The tester [who found it](../bugs/restore-refused-where-backup-fits.md) proposed to let copies of listed files go down to a small floor. That was not tried.
