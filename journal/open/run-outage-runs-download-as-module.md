# run-outage-runs-download-as-module

The gate asks about a new file only when it is started or a shell opens it (`_may_read_written`). And `_is_data` exempts a file by its name, also where it is started.

The tester proposed to apply `_is_data` only to a shell's reads, and to deny an unjudged download that is named like code, or starts with `#!`, to every reader but cp, tar and their like. That was not tried.
