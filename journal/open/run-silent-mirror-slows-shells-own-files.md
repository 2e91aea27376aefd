# run-silent-mirror-slows-shells-own-files

`judge_written` waits for a proof of each new content for as long as the last beat is fresh.
0.6.0 did not have it.

The tester [who found it](../bugs/run-silent-mirror-slows-shells-own-files.md) proposed to answer at once after a failure, or to ask only once the command has downloaded something. That was not tried.
