# who-misses-script-run-before-revocation

`RunReporter._read` subtracts what was denied or stopped from what was taken.
0.6.0 has it too.

The tester [who found it](../bugs/who-misses-script-run-before-revocation.md) proposed to count a package as taken once the gate has allowed it, whatever follows. That was not tried.
