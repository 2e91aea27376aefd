# restore-refused-where-backup-fits

[Narrowed](../bugs/restore-refused-where-backup-fits.md): restores and backups may use the share of a disk that uploads leave for revocations. A running replica still keeps it, also when it copies files that the catalog already lists.

Letting those copies go down to a small floor was not tried.
