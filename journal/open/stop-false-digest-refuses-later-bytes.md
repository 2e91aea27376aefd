# stop-false-digest-refuses-later-bytes

An upstream states a false SHA-256 for a file that is revoked before anyone has downloaded it. The bytes that really have that digest are then refused for good.

We tried setting every unchecked digest aside until intake has hashed the file, as `is_disputed` does for one that another listed file has. The bug's test then passes.
But nearly all stated digests are true, and with intake down the revocation of a listed wheel then left its real bytes unrevoked. That trades a refusal which takes a lying
registry for a leak which takes an ordinary fault, so it was taken back.

What is left to try is to hold the stated digest in the same write, and to turn that hold into a tombstone, or end it, once intake has the bytes. The hold has to cover what is
published here too, and a merge has to keep it.
