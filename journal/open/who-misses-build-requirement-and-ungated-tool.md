# who-misses-build-requirement-and-ungated-tool

`packages_of` reports only the trees, and not the environments of builds. Only the gate's questions tell what a command has taken.
0.6.0 has it too. The test shows the build requirement.

The tester [who found it](../bugs/who-misses-build-requirement-and-ungated-tool.md) proposed to report a build's requirements before its hooks run, and without a gate to report the installer's cache as unsure. That was not tried.
