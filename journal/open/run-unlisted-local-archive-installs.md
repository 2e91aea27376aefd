# run-unlisted-local-archive-installs

Under `keel run`, a wheel that the catalog does not list installs from a local path, unless it is stopped.

## The attempt that failed

With [this patch](run-unlisted-local-archive-installs.patch), the gate refuses an installer an unlisted wheel unless that install wrote it. The expected failure then passed.
The patch's test makes a wheel with `uv build` or with `cp`, and installs it with uv. Its build backend gives the same bytes as the copy.

| Made | Built | Copied |
|---|---|---|
| By an earlier step of the same `keel run` | Refused | Refused |
| By an earlier `keel run` | Refused | Refused |
| Without keel | Refused | Refused |

Every built one is valid work. A record of the builds below the gate might tell the first two rows apart, and was not built.
Nothing can in the last: both leave the same bytes at the same path, and keel has seen neither.
