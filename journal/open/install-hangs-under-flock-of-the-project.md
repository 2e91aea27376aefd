# install-hangs-under-flock-of-the-project

`_take_turn` takes a blocking lock on the project's folder itself, with no limit.
0.6.0 did not have it.

The tester [who found it](../bugs/install-hangs-under-flock-of-the-project.md) proposed to lock a file of keel's own, say that it waits, and end at the timeout. That was not tried.
