# run-denial-ends-with-exit-0

In a `keel setup` shell, a script ends with 0 although keel has refused what one of its programs has laid or opened. The stopped code does not run, and standard error says so.

The shell is that program's parent, so nothing of keel's can change the exit code. Killing the shell was not built: it may be a person's login.
