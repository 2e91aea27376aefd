# intake-comparison-admits-strangers-file

An installer asks another index for a file by its address, and the default upstream has a file of that name. `Indexes.check_unlisted` has that one admitted to learn its digest,
and then rightly refuses. But a name with an admitted file cannot move, so adding the index as an upstream, which the refusal advises, does not give the team's file.

No fix has been tried. For PyPI and npm the stated hash could be compared before the admission. Maven and Go list no files, so they need a request that lists one without admitting it.
