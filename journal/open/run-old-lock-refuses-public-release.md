# run-old-lock-refuses-public-release

Each hash that the lockfile had at the start is a condition of admission, also where the installer locks again.
0.6.0 did not have it.

The tester [who found it](../bugs/run-old-lock-refuses-public-release.md) proposed to use that condition only where the installer keeps to its lockfile. That was not tried.
