# run-outage-runs-download-as-module

**[Narrowed](../bugs/run-outage-runs-download-as-module.md)** to readers that the gate cannot tell from those of data. Denying a download to every reader would stop the scripts that only fetch and read data in an outage.

By the code, `cat FILE | sh` also passes if cat opens the file before that shell has started. That was not seen.
