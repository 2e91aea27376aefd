# who-misses-build-requirement-and-ungated-tool

Only the gate's questions tell what a command has taken from a cache. And `keel install` reports a build's requirements only once its trees are in place, so not if the build fails.
0.6.0 has it too. The test shows the tool without a gate.

The tester [who found it](../bugs/who-misses-build-requirement-and-ungated-tool.md) proposed to report a build's requirements before its hooks run, and without a gate to report the installer's cache as unsure. That was not tried.
