# run-outage-runs-revoked-download

[Narrowed](../bugs/run-outage-runs-revoked-download.md). In an outage a download may be read but not run, and two kinds pass for something else:

- The shell reads the text of `eval "$(curl ...)"` as it reads data, and without `#!` nothing marks it as code. Refusing it would refuse each `$(curl ...)` in an outage.
- A file that another program fetches around the proxy looks like that program's own work. Refusing all new files would end compiling and testing offline.

See [the gate's third answer](../the-gates-third-answer.md) for the options. The gate could note which programs connect to other hosts, and count their files as downloads. That was not tried.
