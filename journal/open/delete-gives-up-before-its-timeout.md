# delete-gives-up-before-its-timeout

An independent tester found it in [the check of the promises](../promises-before-0.6.0.md). `Deletions._choose` retries while replicas answer and none has every write, but `furthest` raises if none answers at all.
Retrying then too would make a wrong token wait out the timeout, since `ask_all` gives each failure only as text. The fix is for it to keep the status. Nothing is deleted, so running the command again is safe.
