# run-steady-download-times-out

[Narrowed](../bugs/run-steady-download-times-out.md): curl and wget below the gate get an archive as it comes. For other programs the proxy holds it until its digest is known, and sends single bytes, which satisfy a limit on silence but no minimum speed.

Passing it on as it comes would let a program such as Python's `tarfile` unpack a revoked archive before the verdict. Nothing tells such a program from one that saves the file, so we refuse rather than leak.
