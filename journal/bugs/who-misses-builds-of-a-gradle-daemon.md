# who-misses-builds-of-a-gradle-daemon

An independent tester found it. Only the first build of a Gradle daemon was reported.

The daemon stays below the first command's gate, which asks about each jar only once, and the daemon keeps jars open. So nothing says which ones a later build has used.
The agent now remembers each daemon's jars, and a later Gradle command reports them all as unsure. Such a row may name a project that did not use the jar, and is marked.

Test: `test_each_build_of_a_gradle_daemon_is_reported` in `tests/installers/test_reports.py`.
