# install-scripts-exit-code-removes-the-tree

`_lay_and_complete` tells a refusal by the exit code, which may be the script's own.
0.6.0 did not have it.

The tester [who found it](../bugs/install-scripts-exit-code-removes-the-tree.md) proposed to go by whether the gate or a verdict has refused. That was not tried.
