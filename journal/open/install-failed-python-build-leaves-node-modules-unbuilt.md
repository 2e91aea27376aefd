# install-failed-python-build-leaves-node-modules-unbuilt

`Undo.run` leaves each tree that has scripts unless the error is a refusal, also if they never began.
0.6.0 has it too.

The tester [who found it](../bugs/install-failed-python-build-leaves-node-modules-unbuilt.md) proposed to leave only the tree whose own job has failed. That was not tried.
