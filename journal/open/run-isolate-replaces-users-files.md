# run-isolate-replaces-users-files

It came with [the fix](../bugs/run-isolate-loses-writes.md) that keeps an isolated command's writes. `_move_up` merges the two sides file by file, follows links, and lets the new file win.
The command never saw the old file, so a log loses its earlier lines and a branch its commits. The tester also saw a SQLite database put beside another's `-wal`, and files replaced through a link out of the cache.

The tester proposed to move a top folder up only if none of its files conflicts, and otherwise to leave the command's copy aside. That was not tried.
